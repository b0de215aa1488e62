find_package(CLI11 REQUIRED)
add_executable(estimation_alternatives link_trace.cpp main.cpp tree_model.cpp)
target_link_libraries(estimation_alternatives
  PRIVATE synctree_estimation synctree_lab_scenario_file fmt::fmt CLI11::CLI11)
set_target_properties(estimation_alternatives
  PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench-bin)
