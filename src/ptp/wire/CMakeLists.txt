find_package(OpenSSL 3 REQUIRED GLOBAL)
synctree_add_library(wire synctree_integrity synctree_telemetry OpenSSL::Crypto)
