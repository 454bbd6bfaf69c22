file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(scale_benchmark ${sources})
target_link_libraries(scale_benchmark PRIVATE fedpool_admin)

if(FEDPOOL_BUILD_TESTS)
  # One thread, because the coverage counters of a test build are not atomic.
  add_test(NAME scale_benchmark_small_fleet
           COMMAND scale_benchmark --idle-delay-seconds 10
                   --servers 120 --rack-size 10 --sold 0.4 --churn-seconds 120 --cold-start --threads 1 --no-targets)
  # Gossip holds only a sample of this fleet.
  add_test(NAME scale_benchmark_large_fleet
           COMMAND scale_benchmark --idle-delay-seconds 10
                   --servers 750 --rack-size 30 --sold 0.05 --no-rack-failure --cold-start --threads 1)
else()
  set_target_properties(scale_benchmark PROPERTIES EXCLUDE_FROM_ALL ON)
endif()
