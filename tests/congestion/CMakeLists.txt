add_executable(fedpool_congestion main.cc)
target_link_libraries(fedpool_congestion PRIVATE fedpool_simulated_cluster)

add_test(NAME congestion_after_burst COMMAND fedpool_congestion --fault burst)
# These end before the backlog of synchronizations and moves does.
add_test(NAME congestion_after_slow_host COMMAND fedpool_congestion --fault slow_host --min-goodput 0.7)
add_test(NAME congestion_in_rack_repair COMMAND fedpool_congestion --fault rack --min-goodput 0.55)
foreach(seed 2 8)
  add_test(NAME congestion_after_slow_host_seed_${seed} COMMAND fedpool_congestion --fault slow_host --min-goodput 0.7 --seed ${seed})
endforeach()
