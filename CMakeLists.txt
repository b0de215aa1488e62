cmake_minimum_required(VERSION 3.25)
project(synctree VERSION 0.4.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)

option(SYNCTREE_BUILD_TESTS "Build the tests" ON)
option(SYNCTREE_SANITIZE "Build with AddressSanitizer and UndefinedBehaviorSanitizer" OFF)

add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers -fno-math-errno)
if(SYNCTREE_SANITIZE)
  add_compile_options(-fsanitize=address,undefined -fno-sanitize-recover=all)
  add_link_options(-fsanitize=address,undefined)
endif()

include(GNUInstallDirs)
include(cmake/targets.cmake)
find_package(fmt REQUIRED)

file(GLOB component_lists CONFIGURE_DEPENDS
  src/*/CMakeLists.txt src/*/*/CMakeLists.txt
  lab/*/CMakeLists.txt bench/*/CMakeLists.txt examples/CMakeLists.txt fleet/CMakeLists.txt)
if(SYNCTREE_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  find_package(rapidcheck REQUIRED)
  include(GoogleTest)
  file(GLOB test_lists CONFIGURE_DEPENDS tests/*/CMakeLists.txt)
endif()
foreach(list_file IN LISTS component_lists test_lists)
  cmake_path(GET list_file PARENT_PATH component_directory)
  add_subdirectory(${component_directory})
endforeach()
add_subdirectory(packaging)
