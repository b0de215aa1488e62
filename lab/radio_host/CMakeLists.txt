add_executable(synctree-radio-host main.cpp)
target_link_libraries(synctree-radio-host PRIVATE synctree_daemon)
set_target_properties(synctree-radio-host
  PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/synctree)
