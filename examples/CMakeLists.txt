add_executable(read_clock read_clock.c)
set_target_properties(read_clock PROPERTIES C_STANDARD 99 C_EXTENSIONS OFF)
target_link_libraries(read_clock PRIVATE synctree::synctree)
