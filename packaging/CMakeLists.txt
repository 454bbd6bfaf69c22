set(generated_files ${CMAKE_CURRENT_BINARY_DIR}/fedpool.1.gz ${CMAKE_CURRENT_BINARY_DIR}/completion.bash)
add_custom_command(
  OUTPUT ${generated_files}
  COMMAND fedpool generate man-page > fedpool.1
  COMMAND gzip -9 --no-name --force fedpool.1
  COMMAND fedpool generate completion > completion.bash
  DEPENDS fedpool)
add_custom_target(command_documentation ALL DEPENDS ${generated_files})

install(FILES ${CMAKE_CURRENT_BINARY_DIR}/fedpool.1.gz DESTINATION usr/share/man/man1)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/completion.bash DESTINATION usr/share/bash-completion/completions
        RENAME fedpool)
install(FILES fedpool.toml DESTINATION etc/fedpool)
install(FILES fedpool-gateway.service fedpool-server@.service fedpool-server-ready@.target
        DESTINATION lib/systemd/system)
install(FILES 61-fedpool-signatures.rules 70-fedpool.rules DESTINATION lib/udev/rules.d)
install(PROGRAMS fedpool-key-directory DESTINATION usr/libexec/fedpool)
install(FILES alerts.yml DESTINATION usr/share/fedpool)
install(FILES ${PROJECT_SOURCE_DIR}/CHANGELOG.md DESTINATION usr/share/doc/fedpool OPTIONAL)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION usr/share/doc/fedpool)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGING_INSTALL_PREFIX /)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The fedpool developers <fedpool@example.org>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "self-organizing, replicated block storage with latency targets")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "Pools acquire capacity and IOPS from a fleet of servers, repair themselves\nafter failures, and export volumes over NBD.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS adduser)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "libnbd-bin, qemu-utils")
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)

string(TIMESTAMP package_date "%a, %d %b %Y %H:%M:%S +0000" UTC)
configure_file(changelog.in changelog @ONLY)
execute_process(COMMAND gzip -9 --no-name --force ${CMAKE_CURRENT_BINARY_DIR}/changelog COMMAND_ERROR_IS_FATAL ANY)
install(FILES copyright ${CMAKE_CURRENT_BINARY_DIR}/changelog.gz DESTINATION usr/share/doc/fedpool)
include(CPack)
