synctree_add_test(reader synctree synctree_page)
target_compile_definitions(reader_test PRIVATE FIXTURE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/fixtures")

# A sanitized or cross-built library cannot be linked into a plain C program.
if(NOT SYNCTREE_SANITIZE AND NOT CMAKE_CROSSCOMPILING)
  add_test(NAME reader.InstalledLibraryBuildsTheExample
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_installation.sh
            ${PROJECT_BINARY_DIR}/src/reader ${PROJECT_SOURCE_DIR}/examples)
endif()
