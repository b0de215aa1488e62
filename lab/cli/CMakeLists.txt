find_package(CLI11 REQUIRED)

add_executable(synctree-lab main.cpp replay_command.cpp scenario_commands.cpp)
target_compile_definitions(synctree-lab PRIVATE SYNCTREE_VERSION="${PROJECT_VERSION}")
target_link_libraries(synctree-lab PRIVATE
  CLI11::CLI11
  synctree_lab_replay
  synctree_lab_report
  synctree_lab_runner
  synctree_lab_scenario_file
  synctree_lab_oracle
  synctree_lab_sweep)
install(TARGETS synctree-lab COMPONENT lab)
