find_package(nlohmann_json REQUIRED GLOBAL)

synctree_add_library(util fmt::fmt nlohmann_json::nlohmann_json)
