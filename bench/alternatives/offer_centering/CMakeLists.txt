# Not linked into any program. To try it, pass each offer through it in Source::measure.
add_library(synctree_offer_centering OBJECT offer_centering.cpp)
target_link_libraries(synctree_offer_centering PRIVATE synctree_core)
