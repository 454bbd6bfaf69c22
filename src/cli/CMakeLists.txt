include(${PROJECT_SOURCE_DIR}/cmake/resources.cmake)
embed_resources(cli)

target_compile_definitions(fedpool_cli PRIVATE FEDPOOL_VERSION="${PROJECT_VERSION}")
target_link_libraries(fedpool_cli PRIVATE PkgConfig::blkid)

add_executable(fedpool main.cc)
target_link_libraries(fedpool PRIVATE fedpool_cli)
install(TARGETS fedpool DESTINATION usr/bin)
