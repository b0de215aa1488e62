synctree_add_test(reader synctree synctree_page)

# A sanitized library cannot be linked into a plain C program.
if(NOT SYNCTREE_SANITIZE)
  add_test(NAME reader.InstalledLibraryBuildsTheExample
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_installation.sh
            ${PROJECT_BINARY_DIR}/src/reader ${PROJECT_SOURCE_DIR}/examples)
endif()
