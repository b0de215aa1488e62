# Link-time optimization of the simulator's hot path. The objects also hold ordinary code, which
# every other program links, so their link times do not grow.
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU" AND CMAKE_BUILD_TYPE STREQUAL "Release"
    AND NOT SYNCTREE_SANITIZE)
  foreach(name client clock estimation node selection unicast wire lab_model lab_simulator)
    target_compile_options(synctree_${name} PRIVATE -flto -ffat-lto-objects)
  endforeach()
  set_target_properties(synctree-lab PROPERTIES LINK_OPTIONS -flto=auto)
endif()
