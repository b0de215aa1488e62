# Built only on request, because it needs liburing-dev.
find_package(CLI11 REQUIRED)
add_executable(synctree-packet-io EXCLUDE_FROM_ALL
  af_packet_path.cpp af_xdp_path.cpp frames.cpp io_uring_path.cpp main.cpp udp_path.cpp
  udp_variants.cpp)
target_link_libraries(synctree-packet-io
  PRIVATE synctree_config synctree_linux CLI11::CLI11 uring)
