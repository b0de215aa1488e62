find_package(CLI11 REQUIRED)

add_executable(synctreectl commands.cpp main.cpp text_output.cpp)
target_compile_definitions(synctreectl PRIVATE SYNCTREE_VERSION="${PROJECT_VERSION}")
target_link_libraries(synctreectl PRIVATE synctree_config synctree_feeder CLI11::CLI11)
