find_package(CLI11 REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(uring REQUIRED IMPORTED_TARGET liburing)
add_executable(synctree-packet-io
  af_packet_path.cpp af_xdp_path.cpp frames.cpp io_uring_path.cpp main.cpp udp_path.cpp
  udp_variants.cpp)
target_link_libraries(synctree-packet-io
  PRIVATE synctree_config synctree_linux CLI11::CLI11 PkgConfig::uring)
