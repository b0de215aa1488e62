# `mutation_test` is built from a copy of some product sources in which each mutant of mutants.toml
# can be selected at run time. Its objects take precedence over those in the product's libraries.
if(SYNCTREE_SANITIZE)
  return()  # The garbage estimates overflow integers in untrusted code by design.
endif()
set(mutate /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/mutate.py)
set(source_patterns
  proof/*pp path/*pp integrity/*pp source/*pp clock/*pp node/*pp selection/*pp neighbor/*pp)
list(TRANSFORM source_patterns PREPEND ${PROJECT_SOURCE_DIR}/src/)
file(GLOB original_sources CONFIGURE_DEPENDS ${source_patterns})
string(REPLACE ${PROJECT_SOURCE_DIR}/src/ ${CMAKE_CURRENT_BINARY_DIR}/src/
  mutated_sources "${original_sources}")
add_custom_command(OUTPUT ${mutated_sources}
  COMMAND ${mutate} generate ${CMAKE_CURRENT_BINARY_DIR}/src ${original_sources}
  DEPENDS mutate.py mutants.toml ${original_sources}
  COMMENT "Generating the mutated sources")

add_library(mutated_product OBJECT ${mutated_sources})
target_include_directories(mutated_product BEFORE PUBLIC ${CMAKE_CURRENT_BINARY_DIR}/src)
target_link_libraries(mutated_product PUBLIC synctree_lab_sweep)

add_library(untrusted_code_test OBJECT untrusted_code_test.cpp mutant.cpp)
target_link_libraries(untrusted_code_test PUBLIC synctree_lab_sweep GTest::gtest_main)

file(GLOB bound_tests CONFIGURE_DEPENDS ../bound/*.cpp)
add_executable(mutation_test ${bound_tests})
target_link_libraries(mutation_test PRIVATE
  mutated_product untrusted_code_test GTest::gmock rapidcheck)

# The lab with those mutants, for bench/sweep/catch_mutants.py.
file(GLOB lab_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/lab/cli/*.cpp)
add_executable(mutant-lab EXCLUDE_FROM_ALL ${lab_sources} mutant.cpp)
target_compile_definitions(mutant-lab PRIVATE $<TARGET_PROPERTY:synctree-lab,COMPILE_DEFINITIONS>)
find_package(CLI11 REQUIRED)
target_link_libraries(mutant-lab PRIVATE
  mutated_product $<TARGET_PROPERTY:synctree-lab,LINK_LIBRARIES>)
set_target_properties(mutated_product mutation_test mutant-lab PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin EXPORT_COMPILE_COMMANDS OFF)

add_test(NAME mutation.EachDroppedTermFailsATest
  COMMAND ${mutate} check $<TARGET_FILE:mutation_test>)
add_test(NAME mutation.UntrustedCodeCannotBreakTheBound
  COMMAND mutation_test --gtest_filter=UntrustedCodeTest.*)
