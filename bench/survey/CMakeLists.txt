find_package(CLI11 REQUIRED)
find_package(TBB REQUIRED)

add_executable(survey-benchmark survey_benchmark.cpp)
target_link_libraries(survey-benchmark PRIVATE
  CLI11::CLI11 TBB::tbb fmt::fmt synctree_integrity synctree_lab_model)
