find_package(CLI11 REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)

synctree_add_library(daemon synctree_config synctree_control synctree_feeder synctree_linux
  synctree_management PkgConfig::prometheus)
target_compile_definitions(synctree_daemon PUBLIC SYNCTREE_VERSION="${PROJECT_VERSION}")

add_executable(synctreed main.cpp)
target_link_libraries(synctreed PRIVATE synctree_daemon CLI11::CLI11)
