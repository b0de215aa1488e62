find_package(OpenSSL 3 REQUIRED)
synctree_add_library(lab_hosts synctree_lab_shared_state synctree_lab_report OpenSSL::Crypto)
