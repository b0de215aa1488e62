find_package(PkgConfig REQUIRED)
pkg_check_modules(tomlplusplus REQUIRED IMPORTED_TARGET tomlplusplus)

synctree_add_library(toml_reader fmt::fmt)
target_link_libraries(synctree_toml_reader PRIVATE PkgConfig::tomlplusplus)
