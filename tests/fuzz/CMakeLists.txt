add_executable(write_sample_packets write_sample_packets.cpp)
set(fuzz_targets write_sample_packets)

# libFuzzer needs Clang, so only run.sh builds the harnesses.
file(GLOB harnesses CONFIGURE_DEPENDS *_fuzzer.cpp)
foreach(harness IN LISTS harnesses)
  cmake_path(GET harness STEM name)
  add_executable(${name} EXCLUDE_FROM_ALL ${harness})
  target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  list(APPEND fuzz_targets ${name})
endforeach()

foreach(name IN LISTS fuzz_targets)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name} PRIVATE synctree_management)
endforeach()
target_link_libraries(sa_file_fuzzer PRIVATE synctree_config)
target_link_libraries(state_file_fuzzer PRIVATE synctree_daemon)
target_link_libraries(report_fuzzer PRIVATE synctree_daemon)
# Linking synctree_lab_hosts would build most of the lab.
target_sources(bundle_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/lab/hosts/bundle_codec.cpp)
target_link_libraries(bundle_fuzzer PRIVATE PkgConfig::zstd)
