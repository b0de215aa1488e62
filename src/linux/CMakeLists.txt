find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(libbpf REQUIRED IMPORTED_TARGET libbpf>=1.1)
synctree_add_library(linux synctree_store synctree_page Threads::Threads PkgConfig::libbpf)

# request_filter.cpp embeds this object.
set(filter_object ${CMAKE_CURRENT_BINARY_DIR}/request_filter.bpf.o)
synctree_compile_bpf(${filter_object} udp/request_filter.bpf.c udp/request_filter_layout.h)
set_source_files_properties(udp/request_filter.cpp PROPERTIES OBJECT_DEPENDS ${filter_object}
  COMPILE_OPTIONS -Wa,-I${CMAKE_CURRENT_BINARY_DIR})
