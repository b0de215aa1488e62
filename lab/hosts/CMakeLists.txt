find_package(OpenSSL 3 REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
synctree_add_library(lab_hosts synctree_lab_shared_state synctree_lab_report OpenSSL::Crypto
  PkgConfig::zstd)
