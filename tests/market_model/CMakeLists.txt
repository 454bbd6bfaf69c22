add_library(fedpool_market_model STATIC fleet.cc model_pools.cc workloads.cc)
target_link_libraries(fedpool_market_model PUBLIC fedpool_market fedpool_simulated_runtime)
target_link_libraries(fedpool_test_support INTERFACE $<$<STREQUAL:$<TARGET_PROPERTY:NAME>,market_test>:fedpool_market_model>)
