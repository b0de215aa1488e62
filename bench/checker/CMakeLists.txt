if(SYNCTREE_BUILD_TESTS)
  find_package(benchmark REQUIRED)
  add_executable(checker-benchmark checker_benchmark.cpp)
  target_link_libraries(checker-benchmark
    PRIVATE synctree_lab_checker synctree_lab_scenario_file benchmark::benchmark_main)
endif()
