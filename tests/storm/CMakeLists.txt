add_executable(fedpool_storm main.cc)
target_link_libraries(fedpool_storm PRIVATE fedpool_simulated_cluster)

add_test(NAME storm_after_kill COMMAND fedpool_storm --servers-per-rack 5 --fault kill)
add_test(NAME storm_after_silence COMMAND fedpool_storm --servers-per-rack 5 --fault pause)
add_test(NAME storm_in_full_fleet COMMAND fedpool_storm --racks 24 --servers-per-rack 3 --sold 0.9 --arrivals 0)
add_test(NAME storm_in_45_full_racks COMMAND fedpool_storm --racks 45 --servers-per-rack 2 --sold 0.9 --arrivals 0)
# In this seed, concurrent creations take the room that another has planned with.
add_test(NAME storm_with_competing_creations COMMAND fedpool_storm --racks 45 --servers-per-rack 2 --sold 0.9 --arrivals 0
                                                     --seed 3)
