synctree_add_test(linux synctree_linux)
target_compile_definitions(linux_test PRIVATE FIXTURE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/fixtures")
