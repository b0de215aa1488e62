foreach(target mock_date mock_kernel mock_pulse_input)
  add_library(${target} MODULE ${target}.cpp)
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/src)
  # Fortified headers define inline versions of the functions that this library replaces.
  target_compile_options(${target} PRIVATE -U_FORTIFY_SOURCE)
  target_link_libraries(${target} PRIVATE ${CMAKE_DL_LIBS})
  set_target_properties(${target} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
endforeach()
