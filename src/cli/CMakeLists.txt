include(${PROJECT_SOURCE_DIR}/cmake/resources.cmake)
embed_resources(cli)

target_compile_definitions(fedpool_cli PRIVATE FEDPOOL_VERSION="${PROJECT_VERSION}")
target_link_libraries(fedpool_cli PRIVATE PkgConfig::blkid)

add_executable(fedpool main.cc)
target_link_libraries(fedpool PRIVATE fedpool_cli)
# map_program_to_huge_pages() needs this alignment. The address stays random. See journal/cold-wake-ups.md.
target_link_options(fedpool PRIVATE LINKER:-z,max-page-size=0x200000 LINKER:-z,separate-code)
install(TARGETS fedpool DESTINATION usr/bin)
