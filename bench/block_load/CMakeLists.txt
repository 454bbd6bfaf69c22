pkg_check_modules(nbd REQUIRED IMPORTED_TARGET libnbd)

add_executable(block_load main.cc nbd_client.cc vhost_client.cc workload.cc)
target_link_libraries(block_load PRIVATE fedpool_vhost PkgConfig::nbd)
target_include_directories(block_load PRIVATE ${PROJECT_SOURCE_DIR}/tests)
