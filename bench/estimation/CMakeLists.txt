find_package(CLI11 REQUIRED)
find_package(TBB REQUIRED)

add_library(synctree_link_trial STATIC link_cases.cpp link_trial.cpp)
target_link_libraries(synctree_link_trial
  PUBLIC synctree_estimation synctree_lab_scenario_file fmt::fmt TBB::tbb)

add_executable(estimation_benchmark estimation_benchmark.cpp)
target_link_libraries(estimation_benchmark PRIVATE synctree_link_trial CLI11::CLI11)
set_target_properties(estimation_benchmark
  PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench-bin)
