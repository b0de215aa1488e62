find_package(Boost REQUIRED)
find_package(TBB REQUIRED)
synctree_add_library(lab_checker synctree_util synctree_lab_model synctree_clock Boost::headers TBB::tbb)
# GCC 12 reports a false dangling pointer in std::set::swap, which Boost.ICL calls.
target_compile_options(synctree_lab_checker PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-dangling-pointer>)
