find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(libbpf REQUIRED libbpf>=1.1)
# Static, so that a node needs no library for the fast path, which radios never use. Both libraries
# parse only the embedded object. libelf is under the LGPL: see journal/release-0.8.0.md.
set(SYNCTREE_BPF_LIBRARIES ":libbpf.a;:libelf.a;z" CACHE STRING "`bpf` links libbpf dynamically")
list(TRANSFORM SYNCTREE_BPF_LIBRARIES PREPEND -l OUTPUT_VARIABLE bpf_options)
synctree_add_library(linux synctree_store synctree_page Threads::Threads ${bpf_options})

# request_filter.cpp embeds this object.
set(filter_object ${CMAKE_CURRENT_BINARY_DIR}/request_filter.bpf.o)
synctree_compile_bpf(${filter_object} udp/request_filter.bpf.c udp/request_filter_layout.h)
set_source_files_properties(udp/request_filter.cpp PROPERTIES OBJECT_DEPENDS ${filter_object}
  COMPILE_OPTIONS -Wa,-I${CMAKE_CURRENT_BINARY_DIR})
