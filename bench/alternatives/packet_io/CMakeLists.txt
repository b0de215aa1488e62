find_package(CLI11 REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(uring REQUIRED IMPORTED_TARGET liburing)
pkg_check_modules(libbpf REQUIRED IMPORTED_TARGET libbpf)
set(reply_object ${CMAKE_CURRENT_BINARY_DIR}/kernel_reply.bpf.o)
synctree_compile_bpf(${reply_object} kernel_reply.bpf.c kernel_reply_layout.h)
add_executable(synctree-packet-io
  af_packet_path.cpp af_xdp_path.cpp frames.cpp io_uring_path.cpp kernel_reply_path.cpp main.cpp
  udp_path.cpp udp_variants.cpp)
set_source_files_properties(kernel_reply_path.cpp PROPERTIES OBJECT_DEPENDS ${reply_object})
target_compile_definitions(synctree-packet-io
  PRIVATE SYNCTREE_KERNEL_REPLY_OBJECT="${reply_object}")
target_link_libraries(synctree-packet-io
  PRIVATE synctree_config synctree_linux CLI11::CLI11 PkgConfig::libbpf PkgConfig::uring)
