add_executable(slo_benchmark environment.cc repair_timeline.cc slo_benchmark.cc tenant.cc)
target_include_directories(slo_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tools)
target_link_libraries(slo_benchmark PRIVATE fedpool_simulated_cluster)

function(add_write_overload_test name)
  add_test(NAME ${name} COMMAND slo_benchmark ${ARGN} ${PROJECT_SOURCE_DIR}/tests/scenarios/write_cost.json)
  set_tests_properties(${name} PROPERTIES PASS_REGULAR_EXPRESSION
                       "window=1 missed=0 .*window=2 missed=0 .*window=3 missed=0 .*window=4 missed=0 ")
endfunction()
add_write_overload_test(write_overload_is_relieved)
# After a serial prefill, no replica has moved when the load starts.
foreach(seed 2 3)
  add_write_overload_test(write_overload_is_relieved_seed_${seed} --check --serial-prefill --seed=${seed})
endforeach()
# Log devices meet the first window too, without any move.
add_test(NAME log_devices_prevent_write_overload
         COMMAND slo_benchmark --log-devices ${PROJECT_SOURCE_DIR}/tests/scenarios/write_cost.json)
set_tests_properties(log_devices_prevent_write_overload PROPERTIES PASS_REGULAR_EXPRESSION " missed=0/30 ")

# The limits on time that the runs on real processes drop with --untimed.
if(NOT FEDPOOL_SANITIZERS)
  foreach(name flapping_server interrupted_moves one_way_partition rack_kill rack_shortage
               repair_after_drains rolling_restart server_arrival stranded_iops target_changes)
    add_test(NAME timed_scenario_${name}
             COMMAND slo_benchmark --check ${PROJECT_SOURCE_DIR}/tests/scenarios/self_organization/${name}.json)
  endforeach()
  add_test(NAME timed_scenario_full_fleet_repair
           COMMAND slo_benchmark --check ${PROJECT_SOURCE_DIR}/tests/scenarios/full_fleet_repair.json)
endif()
