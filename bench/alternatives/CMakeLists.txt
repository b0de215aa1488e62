add_subdirectory(packet_io)
