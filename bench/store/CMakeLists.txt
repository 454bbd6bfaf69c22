if(FEDPOOL_BUILD_TESTS)
  add_executable(store_benchmark main.cc io_units.cc resources.cc)
  target_link_libraries(store_benchmark PRIVATE fedpool_shaper fedpool_simulated_runtime)
endif()
