find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(synctreectl ${sources})
target_compile_definitions(synctreectl PRIVATE SYNCTREE_VERSION="${PROJECT_VERSION}")
target_link_libraries(synctreectl PRIVATE synctree_config synctree_feeder CLI11::CLI11)
