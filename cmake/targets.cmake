# Adds the static library synctree_<name> from the .cpp files of the current directory, except
# main.cpp. The remaining arguments are its public dependencies.
function(synctree_add_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp *.hpp)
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
