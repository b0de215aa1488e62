add_subdirectory(packet_io)
add_subdirectory(estimation)
