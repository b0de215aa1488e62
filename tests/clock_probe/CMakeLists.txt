add_executable(clock_probe main.cpp ${PROJECT_SOURCE_DIR}/lab/device/node_clocks.cpp)
set_target_properties(clock_probe
  PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
target_link_libraries(clock_probe PRIVATE synctree::synctree synctree_lab_shared_state)
