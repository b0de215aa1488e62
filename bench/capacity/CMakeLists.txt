find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
add_executable(synctree-load
  load_sockets.cpp load_worker.cpp main.cpp ntp_client.cpp ptp_client.cpp sptp_client.cpp)
target_link_libraries(synctree-load
  PRIVATE synctree_config synctree_linux CLI11::CLI11 nlohmann_json::nlohmann_json)
target_include_directories(synctree-load PRIVATE ${PROJECT_SOURCE_DIR})
