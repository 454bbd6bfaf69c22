pkg_check_modules(nbd REQUIRED IMPORTED_TARGET libnbd)

add_executable(nbd_load nbd_load/block_verifier.cc nbd_load/load_generator.cc nbd_load/main.cc)
target_include_directories(nbd_load PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(nbd_load PRIVATE PkgConfig::nbd)
