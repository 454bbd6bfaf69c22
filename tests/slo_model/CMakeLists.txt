add_executable(slo_benchmark environment.cc repair_timeline.cc slo_benchmark.cc tenant.cc)
target_link_libraries(slo_benchmark PRIVATE fedpool_simulated_cluster)

add_test(NAME write_overload_is_relieved COMMAND slo_benchmark ${PROJECT_SOURCE_DIR}/tests/scenarios/write_cost.json)
set_tests_properties(write_overload_is_relieved PROPERTIES PASS_REGULAR_EXPRESSION "window=4 missed=0 ")
