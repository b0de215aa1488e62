# Installation rules and Debian packages. Each component is one package.
option(SYNCTREE_BUILD_MAN_PAGES "Build the man pages from docs/, which needs lowdown" OFF)

set(data_directory ${CMAKE_INSTALL_DATADIR}/synctree)

# Everything that is installed, without the tests and benchmarks.
add_custom_target(product)
add_dependencies(product synctree frame_scheduler read_clock)

if(builds_daemon)
  add_dependencies(product synctreed synctreectl)
  install(TARGETS synctreed synctreectl COMPONENT daemon)
  install(FILES synctreed.service synctree-gpsd.service synctree-synce4l.service
    synctree-ts2phc.service
    DESTINATION lib/systemd/system COMPONENT daemon)
  install(FILES 80-synctree.preset DESTINATION lib/systemd/system-preset COMPONENT daemon)
  install(FILES 60-synctree.rules DESTINATION lib/udev/rules.d COMPONENT daemon)
  install(DIRECTORY prometheus samples DESTINATION ${data_directory} COMPONENT daemon)
  install(DIRECTORY ../docs/ TYPE DOC COMPONENT daemon)
  install(FILES ../CHANGELOG.md TYPE DOC COMPONENT daemon)
endif()

install(FILES ../examples/frame_scheduler.c ../examples/read_clock.c
  DESTINATION ${data_directory}/examples COMPONENT reader_dev)

if(builds_all_parts)
  add_dependencies(product synctree-lab synctree_lab_device synctree-radio-host synctree_fleet)
  install(TARGETS synctree-lab COMPONENT lab)
  install(TARGETS synctree_lab_device synctree-radio-host DESTINATION lib/synctree COMPONENT lab)
  install(DIRECTORY ../scenarios DESTINATION ${data_directory} COMPONENT lab)
  install(FILES synctree-events.service DESTINATION lib/systemd/system COMPONENT fleet)
endif()

# Builds the man page `page`, such as synctreed.8, from docs/<topic>.md.
function(add_man_page page topic component)
  set(manual_page ${PROJECT_SOURCE_DIR}/docs/${topic}.md)
  add_custom_command(OUTPUT ${page}.gz
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/man/build_page.sh ${page} ${manual_page}
    DEPENDS man/build_page.sh man/convert_tables.awk man/${page}.md ${manual_page} VERBATIM)
  add_custom_target(man_${page} DEPENDS ${page}.gz)
  add_dependencies(product man_${page})
  string(REGEX MATCH "[0-9]$" section ${page})
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${page}.gz
    DESTINATION ${CMAKE_INSTALL_MANDIR}/man${section} COMPONENT ${component})
endfunction()

if(SYNCTREE_BUILD_MAN_PAGES)
  add_man_page(libsynctree.3 reader-api reader_dev)
endif()
if(SYNCTREE_BUILD_MAN_PAGES AND builds_daemon)
  add_man_page(synctreed.8 deployment daemon)
  add_man_page(synctreed.toml.5 configuration daemon)
  add_man_page(synctreectl.1 operations daemon)
endif()
if(SYNCTREE_BUILD_MAN_PAGES AND builds_all_parts)
  add_man_page(synctree-lab.1 lab lab)
  add_man_page(synctree-fleet.1 fleet fleet)
  add_man_page(synctree-events.1 events fleet)
endif()

set(CPACK_GENERATOR DEB)
set(CPACK_VERBATIM_VARIABLES ON)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "synctree maintainers <synctree@example.org>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "PTP time distribution with a guaranteed error bound")
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)

set(CPACK_DEBIAN_DAEMON_PACKAGE_NAME synctree)
set(CPACK_DEBIAN_DAEMON_PACKAGE_DEPENDS "adduser, tzdata, libsynctree0 (= ${PROJECT_VERSION})")
set(CPACK_DEBIAN_DAEMON_DESCRIPTION "synctreed, the G.8275.2 daemon, and synctreectl.")
file(GLOB CPACK_DEBIAN_DAEMON_PACKAGE_CONTROL_EXTRA debian/synctree/*)

set(CPACK_DEBIAN_READER_PACKAGE_NAME libsynctree0)
set(CPACK_DEBIAN_READER_PACKAGE_SECTION libs)
set(CPACK_DEBIAN_READER_DESCRIPTION "The C library that reads the time, its bound and its state.")
file(GLOB CPACK_DEBIAN_READER_PACKAGE_CONTROL_EXTRA debian/libsynctree0/*)

set(CPACK_DEBIAN_READER_DEV_PACKAGE_NAME libsynctree-dev)
set(CPACK_DEBIAN_READER_DEV_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_READER_DEV_PACKAGE_DEPENDS "libsynctree0 (= ${PROJECT_VERSION})")
set(CPACK_DEBIAN_READER_DEV_DESCRIPTION "The header, pkg-config and CMake files of libsynctree.")

set(CPACK_DEBIAN_LAB_PACKAGE_NAME synctree-lab)
set(CPACK_DEBIAN_LAB_PACKAGE_DEPENDS "synctree (= ${PROJECT_VERSION})")
set(CPACK_DEBIAN_LAB_DESCRIPTION "synctree-lab, which runs or simulates a network and checks it.")

set(CPACK_DEBIAN_FLEET_PACKAGE_NAME synctree-fleet)
set(CPACK_DEBIAN_FLEET_PACKAGE_DEPENDS "python3 (>= 3.11), python3-flask, python3-tomli-w, \
python3-waitress, python3-yaml, synctree-lab (= ${PROJECT_VERSION})")
set(CPACK_DEBIAN_FLEET_PACKAGE_SUGGESTS prometheus)
set(CPACK_DEBIAN_FLEET_DESCRIPTION "synctree-fleet, which plans, commissions and monitors a network.")
file(GLOB CPACK_DEBIAN_FLEET_PACKAGE_CONTROL_EXTRA debian/synctree-fleet/*)

include(CPack)
