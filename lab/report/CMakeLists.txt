synctree_add_library(lab_report synctree_lab_checker synctree_util)

# Embeds the page's sources, so that report.html is one self-contained file.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/report.html page/report.css)
file(READ page/report.html page_markup)
file(READ page/report.css page_style)
foreach(script_name IN ITEMS elements chart tree view node faults report)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/${script_name}.js)
  file(READ page/${script_name}.js script)
  string(APPEND page_script "${script}")
endforeach()
string(CONFIGURE "${page_markup}" page_template @ONLY)
configure_file(page_template.hpp.in page_template.hpp @ONLY)
target_include_directories(synctree_lab_report PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
