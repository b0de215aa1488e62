find_package(CLI11 REQUIRED)
add_executable(synctree-wakeup-floor wakeup_floor.cpp)
target_link_libraries(synctree-wakeup-floor PRIVATE synctree_linux CLI11::CLI11)
