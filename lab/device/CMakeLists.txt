file(GLOB sources CONFIGURE_DEPENDS *.cpp *.hpp)
add_library(synctree_lab_device MODULE ${sources})
set_target_properties(synctree_lab_device PROPERTIES
  OUTPUT_NAME synctree-lab-device VISIBILITY_INLINES_HIDDEN ON)
# Fortified headers define inline versions of the functions that this library replaces.
target_compile_options(synctree_lab_device PRIVATE -U_FORTIFY_SOURCE)
# A hosted radio makes 20 calls in each tick, and each call passes through several source files.
target_compile_options(synctree_lab_device PRIVATE -flto -fno-plt -ftls-model=initial-exec)
target_link_libraries(synctree_lab_device PRIVATE synctree_lab_shared_state ${CMAKE_DL_LIBS})
target_link_options(synctree_lab_device
  PRIVATE -flto=auto LINKER:--exclude-libs,ALL LINKER:--no-undefined)
set_target_properties(synctree_lab_device
  PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/synctree)
