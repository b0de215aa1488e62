find_package(nlohmann_json REQUIRED)

synctree_add_library(control synctree_core nlohmann_json::nlohmann_json)
