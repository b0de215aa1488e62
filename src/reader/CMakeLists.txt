# The page sources are compiled again without exceptions, so that C programs need no C++ runtime.
add_library(synctree SHARED boot_check.cpp conversion.cpp monitor.cpp neighbors.cpp reader.cpp
  ../clock/page/mirror_mapping.cpp ../clock/page/oscillator_check.cpp ../clock/page/page_mapping.cpp
  ../clock/page/page_reader.cpp ../clock/page/system_clock.cpp ../clock/page/truncation_guard.cpp)
add_library(synctree::synctree ALIAS synctree)
target_include_directories(synctree
  PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
         $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>
  PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(synctree PRIVATE -fno-exceptions -fno-plt -fvisibility-inlines-hidden)
# nodelete: the SIGBUS handler must outlive a dlclose.
target_link_options(synctree PRIVATE LINKER:--as-needed LINKER:-z,nodelete)
set_target_properties(synctree PROPERTIES VERSION ${PROJECT_VERSION} SOVERSION 0)

include(CMakePackageConfigHelpers)
set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/synctree)
write_basic_package_version_file(synctree-config-version.cmake COMPATIBILITY SameMajorVersion)
# A prefix relative to the .pc file stays correct under `cmake --install --prefix`.
cmake_path(RELATIVE_PATH CMAKE_INSTALL_PREFIX
  BASE_DIRECTORY ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig OUTPUT_VARIABLE relative_prefix)
configure_file(synctree.pc.in synctree.pc @ONLY)

install(TARGETS synctree EXPORT synctree
  LIBRARY COMPONENT reader NAMELINK_COMPONENT reader_dev)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/synctree TYPE INCLUDE COMPONENT reader_dev)
install(EXPORT synctree NAMESPACE synctree:: FILE synctree-config.cmake
  DESTINATION ${package_directory} COMPONENT reader_dev)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/synctree-config-version.cmake
  DESTINATION ${package_directory} COMPONENT reader_dev)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/synctree.pc
  DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig COMPONENT reader_dev)
