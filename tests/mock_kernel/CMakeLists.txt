add_library(mock_kernel MODULE mock_kernel.cpp)
target_include_directories(mock_kernel PRIVATE ${PROJECT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/src)
# Fortified headers define inline versions of the functions that this library replaces.
target_compile_options(mock_kernel PRIVATE -U_FORTIFY_SOURCE)
target_link_libraries(mock_kernel PRIVATE ${CMAKE_DL_LIBS})
set_target_properties(mock_kernel PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
