find_package(Boost REQUIRED)
find_package(TBB REQUIRED)
synctree_add_library(lab_checker synctree_lab_model synctree_clock Boost::headers TBB::tbb)
