synctree_add_library(core fmt::fmt)
