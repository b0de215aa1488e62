find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(libbpf REQUIRED IMPORTED_TARGET libbpf>=1.1)
find_program(SYNCTREE_BPF_COMPILER clang REQUIRED)
synctree_add_library(linux synctree_store synctree_page Threads::Threads PkgConfig::libbpf)

# request_filter.cpp embeds this object. The debug information describes its maps.
set(filter_object ${CMAKE_CURRENT_BINARY_DIR}/request_filter.bpf.o)
add_custom_command(OUTPUT ${filter_object}
  COMMAND ${SYNCTREE_BPF_COMPILER} -target bpfel -O2 -g -Wall -Werror -fdebug-compilation-dir=.
    -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE} -c udp/request_filter.bpf.c
    -o ${filter_object}
  DEPENDS udp/request_filter.bpf.c udp/request_filter_layout.h
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR} VERBATIM)
set_source_files_properties(udp/request_filter.cpp PROPERTIES OBJECT_DEPENDS ${filter_object}
  COMPILE_OPTIONS -Wa,-I${CMAKE_CURRENT_BINARY_DIR})
