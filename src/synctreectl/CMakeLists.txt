find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
# The program reads the clock page as libsynctree does, without depending on its package.
add_executable(synctreectl ${sources}
  ../reader/boot_check.cpp ../reader/neighbors.cpp ../reader/reader.cpp)
target_compile_definitions(synctreectl PRIVATE SYNCTREE_VERSION="${PROJECT_VERSION}")
target_link_libraries(synctreectl PRIVATE synctree_config synctree_feeder CLI11::CLI11)
