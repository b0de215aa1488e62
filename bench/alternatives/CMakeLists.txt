if(SYNCTREE_BUILD_TESTS)
  add_subdirectory(packet_io)
endif()
add_subdirectory(estimation)
