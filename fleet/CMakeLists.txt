# Copies the remaining arguments to `destination` in the build directory, and installs them there.
function(add_fleet_files type destination)
  foreach(source IN LISTS ARGN)
    cmake_path(ABSOLUTE_PATH source)
    cmake_path(GET source FILENAME name)
    set(output ${PROJECT_BINARY_DIR}/${destination}/${name})
    add_custom_command(OUTPUT ${output}
      COMMAND ${CMAKE_COMMAND} -E copy ${source} ${output} DEPENDS ${source} VERBATIM)
    list(APPEND fleet_outputs ${output})
  endforeach()
  install(${type} ${ARGN} DESTINATION ${destination} COMPONENT fleet)
  set(fleet_outputs ${fleet_outputs} PARENT_SCOPE)
endfunction()

file(GLOB modules CONFIGURE_DEPENDS synctree_fleet/*.py)
file(GLOB event_modules CONFIGURE_DEPENDS synctree_events/*.py)
file(GLOB page_files CONFIGURE_DEPENDS page/*)
set(report_page ${PROJECT_SOURCE_DIR}/lab/report/page)

add_fleet_files(FILES lib/synctree/synctree_fleet ${modules})
add_fleet_files(FILES lib/synctree/synctree_events ${event_modules})
file(CONFIGURE OUTPUT version CONTENT "${PROJECT_VERSION}\n")
add_fleet_files(FILES share/synctree/fleet ${CMAKE_CURRENT_BINARY_DIR}/version
  fleet-alerts.yml ${PROJECT_SOURCE_DIR}/packaging/prometheus/synctree-alerts.yml)
add_fleet_files(FILES share/synctree/fleet/page
  ${page_files} ${report_page}/report.css ${report_page}/elements.js ${report_page}/chart.js)
add_fleet_files(FILES share/synctree/fleet/samples samples/inventory.csv samples/classes.toml)
add_fleet_files(PROGRAMS bin synctree-events synctree-fleet)

add_custom_target(synctree_fleet ALL DEPENDS ${fleet_outputs})
add_dependencies(synctree_fleet synctree-lab)
