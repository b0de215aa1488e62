find_package(Threads REQUIRED)
synctree_add_library(linux synctree_node synctree_page Threads::Threads)
