# Adds the static library synctree_<name> from the .cpp files of the current directory, except
# main.cpp, and of each subdirectory that has no CMakeLists.txt. The remaining arguments are its
# public dependencies.
function(synctree_add_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp *.hpp */*.cpp */*.hpp)
  file(GLOB nested_lists RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */CMakeLists.txt)
  foreach(nested_list IN LISTS nested_lists)
    cmake_path(GET nested_list PARENT_PATH nested_directory)
    list(FILTER sources EXCLUDE REGEX "/${nested_directory}/[^/]*$")
  endforeach()
  list(FILTER sources EXCLUDE REGEX "/main[.]cpp$")
  add_library(synctree_${name} STATIC ${sources})
  set_target_properties(synctree_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(synctree_${name}
    PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(synctree_${name} PUBLIC ${ARGN})
endfunction()

# Adds the GoogleTest executable <name>_test from the .cpp files of the current directory.
# The remaining arguments are the libraries under test.
function(synctree_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  set_target_properties(${name}_test
    PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main rapidcheck)
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST
    PROPERTIES ENVIRONMENT RC_PARAMS=seed=1)
endfunction()

# The debug information describes the program's maps. Further arguments are its headers.
function(synctree_compile_bpf object source)
  find_program(SYNCTREE_BPF_COMPILER clang REQUIRED)
  add_custom_command(OUTPUT ${object}
    COMMAND ${SYNCTREE_BPF_COMPILER} -target bpfel -O2 -g -Wall -Werror -fdebug-compilation-dir=.
      -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE} -c ${source} -o ${object}
    DEPENDS ${source} ${ARGN} WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR} VERBATIM)
endfunction()
