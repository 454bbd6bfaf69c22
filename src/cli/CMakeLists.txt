include(${PROJECT_SOURCE_DIR}/cmake/resources.cmake)
embed_resources(cli)

target_compile_definitions(fedpool_cli PRIVATE FEDPOOL_VERSION="${PROJECT_VERSION}")
target_link_libraries(fedpool_cli PRIVATE PkgConfig::blkid)

add_library(fedpool_main OBJECT main.cc)
target_link_libraries(fedpool_main PUBLIC fedpool_cli)

# All processes of this program have its code at one address, so they share the entries of the branch predictor. That
# saves a tenth of the CPU time where many servers with sparse traffic share the cores. See journal/cold-wake-ups.md.
add_executable(fedpool)
target_link_libraries(fedpool PRIVATE fedpool_main)
target_link_options(fedpool PRIVATE -no-pie)

# The package's program has the same objects at a random address, which makes a memory error harder to exploit.
add_executable(fedpool_pie)
target_link_libraries(fedpool_pie PRIVATE fedpool_main)
set_target_properties(fedpool_pie PROPERTIES OUTPUT_NAME fedpool RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/pie)
install(TARGETS fedpool_pie DESTINATION usr/bin)
