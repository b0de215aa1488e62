synctree_add_library(lab_radio_host synctree_daemon)
target_include_directories(synctree_lab_radio_host PUBLIC ${PROJECT_SOURCE_DIR})

add_executable(synctree-radio-host main.cpp)
target_link_libraries(synctree-radio-host PRIVATE synctree_lab_radio_host)
set_target_properties(synctree-radio-host
  PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/synctree)
