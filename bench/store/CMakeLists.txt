if(FEDPOOL_BUILD_TESTS)
  add_executable(store_benchmark main.cc io_units.cc large_store.cc resources.cc synthetic_store.cc)
  target_link_libraries(store_benchmark PRIVATE fedpool_shaper fedpool_simulated_runtime)
endif()

add_executable(store_inflater inflater.cc synthetic_store.cc)
target_link_libraries(store_inflater PRIVATE fedpool_store)
