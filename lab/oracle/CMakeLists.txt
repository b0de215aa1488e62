find_package(PkgConfig REQUIRED)
pkg_check_modules(CLP REQUIRED IMPORTED_TARGET clp)

synctree_add_library(lab_oracle synctree_lab_simulator)
target_link_libraries(synctree_lab_oracle PRIVATE PkgConfig::CLP)
