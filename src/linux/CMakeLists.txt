find_package(Threads REQUIRED)
synctree_add_library(linux synctree_store synctree_page Threads::Threads)
