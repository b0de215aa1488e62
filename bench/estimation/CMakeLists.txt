find_package(CLI11 REQUIRED)
find_package(TBB REQUIRED)

add_library(synctree_link_trial STATIC link_cases.cpp link_trial.cpp random_routes.cpp)
target_link_libraries(synctree_link_trial
  PUBLIC synctree_estimation synctree_lab_sweep fmt::fmt TBB::tbb)

foreach(name estimation_benchmark route_benchmark)
  add_executable(${name} ${name}.cpp)
  target_link_libraries(${name} PRIVATE synctree_link_trial CLI11::CLI11)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench-bin)
endforeach()
