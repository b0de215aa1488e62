# The independent check uses nothing of the product but its public reader library.
find_package(CLI11 REQUIRED)
add_executable(audit_reader main.cpp page_set.cpp peer_probe.cpp service_probe.cpp)
set_target_properties(audit_reader
  PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
target_link_libraries(audit_reader PRIVATE synctree::synctree CLI11::CLI11)

add_library(audit_oscillator MODULE oscillator_preload.cpp)
set_target_properties(audit_oscillator
  PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
target_link_libraries(audit_oscillator PRIVATE ${CMAKE_DL_LIBS})
