synctree_add_test(lab_device synctree_lab_runner synctree_lab_scenario_file)
target_compile_definitions(lab_device_test
  PRIVATE DEVICE_LIBRARY_PATH="$<TARGET_FILE:synctree_lab_device>")
