add_executable(slo_benchmark environment.cc repair_timeline.cc slo_benchmark.cc tenant.cc)
target_include_directories(slo_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tools)
target_link_libraries(slo_benchmark PRIVATE fedpool_simulated_cluster)

function(add_scenario_test name scenario expected_output)
  add_test(NAME ${name} COMMAND slo_benchmark ${ARGN} ${PROJECT_SOURCE_DIR}/tests/scenarios/${scenario}.json)
  set_tests_properties(${name} PROPERTIES PASS_REGULAR_EXPRESSION "${expected_output}")
endfunction()

foreach(seed 1 4 5)
  add_scenario_test(write_overload_is_relieved_seed_${seed} write_cost " missed=0/30 " --check --seed=${seed})
endforeach()
# After a serial prefill, no replica has moved when the load starts.
foreach(seed 2 3)
  add_scenario_test(write_overload_is_relieved_seed_${seed} write_cost
                    "window=1 missed=0 .*window=2 missed=0 .*window=3 missed=0 .*window=4 missed=0 "
                    --check --serial-prefill --seed=${seed})
endforeach()
# Log devices meet the first window too, without any move.
add_scenario_test(log_devices_prevent_write_overload write_cost " missed=0/30 " --log-devices)

# The limits on time that the runs on real processes drop with --untimed.
if(NOT FEDPOOL_SANITIZERS)
  foreach(name flapping_server interrupted_moves one_way_partition rack_kill rack_shortage
               repair_after_drains rolling_restart server_arrival stranded_iops target_changes)
    add_test(NAME timed_scenario_${name}
             COMMAND slo_benchmark --check ${PROJECT_SOURCE_DIR}/tests/scenarios/self_organization/${name}.json)
  endforeach()
  add_test(NAME timed_scenario_full_fleet_repair
           COMMAND slo_benchmark --check ${PROJECT_SOURCE_DIR}/tests/scenarios/full_fleet_repair.json)
  # Redundant within 50 s of the failure, an attainment of 0.9, and no request of 2 s.
  foreach(seed 1 2 3)
    add_scenario_test(
      full_disks_repair_without_collapse_seed_${seed} full_disk_repair
      " redundant_after_s=[1-4]?[0-9]\\..* attainment=(0\\.9|1).* max_latency_ms=1?[0-9]?[0-9]?[0-9] " --seed=${seed})
  endforeach()
endif()
