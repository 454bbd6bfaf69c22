include_directories(${CMAKE_CURRENT_SOURCE_DIR})

add_subdirectory(block_load)
add_subdirectory(roofline)
add_subdirectory(scale)
add_subdirectory(store)

# These benchmarks link the simulator, which only a test build has.
if(FEDPOOL_BUILD_TESTS)
  add_subdirectory(gossip_scale)
  add_subdirectory(market)
  add_subdirectory(slo)
  add_subdirectory(wide_pool)
endif()
