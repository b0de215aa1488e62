find_package(nlohmann_json REQUIRED)

synctree_add_library(output fmt::fmt nlohmann_json::nlohmann_json)
