# Defines the library `name` from the sources in `directory`, linked to the remaining arguments.
function(add_simulation_library name directory)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(${name} STATIC ${sources})
  target_include_directories(${name} PUBLIC ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PUBLIC ${ARGN})
endfunction()

add_simulation_library(fedpool_simulated_runtime runtime fedpool_runtime)
target_link_libraries(fedpool_test_support INTERFACE fedpool_simulated_runtime)

add_simulation_library(fedpool_history history fedpool_base)
add_executable(fedpool_check_history history/main.cc)
target_link_libraries(fedpool_check_history PRIVATE fedpool_history)

file(GLOB self_test_sources CONFIGURE_DEPENDS self_tests/*.cc)
add_executable(simulation_self_test ${self_test_sources})
target_link_libraries(simulation_self_test PRIVATE fedpool_history fedpool_test_support)
add_test(NAME simulation_self_test COMMAND simulation_self_test)

add_simulation_library(fedpool_simulated_cluster cluster fedpool_simulated_runtime fedpool_admin fedpool_nbd)

file(GLOB cluster_test_sources CONFIGURE_DEPENDS tests/*.cc)
if(cluster_test_sources)
  add_executable(cluster_test ${cluster_test_sources})
  target_link_libraries(cluster_test PRIVATE fedpool_simulated_cluster fedpool_history fedpool_test_support)
  set(shard_count 16)
  math(EXPR last_shard_index "${shard_count} - 1")
  foreach(shard_index RANGE ${last_shard_index})
    add_test(NAME cluster_test_${shard_index} COMMAND cluster_test)
    set_property(TEST cluster_test_${shard_index}
                 PROPERTY ENVIRONMENT GTEST_TOTAL_SHARDS=${shard_count} GTEST_SHARD_INDEX=${shard_index})
  endforeach()
endif()

# A program of its own, because it replaces operator new.
add_executable(step_cost_test step_cost/allocation_counter.cc step_cost/step_cost_test.cc)
target_link_libraries(step_cost_test PRIVATE fedpool_simulated_cluster fedpool_history fedpool_test_support)
add_test(NAME step_cost_test COMMAND step_cost_test)

file(GLOB seeded_sources CONFIGURE_DEPENDS seeded/*.cc)
add_executable(fedpool_simulate ${seeded_sources})
target_link_libraries(fedpool_simulate PRIVATE fedpool_simulated_cluster fedpool_history)

# Requires each bug in the remaining arguments to fail a seed of `focus` with the text `violation`, or with any violation
# of safety if that is empty. A few hundred seeds catch each; the search ends at the first failure.
function(add_planted_bug_test focus violation)
  string(STRIP "planted_bugs ${focus} ${violation}" name)
  string(MAKE_C_IDENTIFIER "${name}" name)
  add_test(NAME ${name} COMMAND fedpool_simulate --seed-count 20000 --focus ${focus} --violation "${violation}"
                                --find-planted-bugs ${ARGN})
endfunction()

# See journal/bugs/disk_identity/voting-standby-prolongs-wait-for-clone.md.
set(expected_failures --expected-failure 4 "liveness: unreadable with a majority: manager: members server-8/rack-3=absent")

# These tests run one seed per core at a time. A sanitized seed takes about ten times as long.
if(FEDPOOL_SANITIZERS)
  add_test(NAME seeded_simulation COMMAND fedpool_simulate --seed-count 200 ${expected_failures})
else()
  add_test(NAME seeded_simulation COMMAND fedpool_simulate --seed-count 2000 ${expected_failures})
  foreach(focus small_groups small_metadata contention identities lost_voters former_voters large_fleet skew
                two_copies stale_layouts slow_takeovers damaged_blocks removals silence_in_moves single_failures
                slow_repairs lost_blocks failed_writes many_gateways large_volumes absent_racks lost_racks
                late_volumes declarations old_disks restored_hosts full_disks log_devices mistaken_removals connections
                snapshots clones exclusive encryption sector_writes guests)
    add_test(NAME focused_simulation_${focus} COMMAND fedpool_simulate --seed-count 20 --focus ${focus})
  endforeach()
  add_planted_bug_test(
    none ""
    acknowledge_on_majority overwrite_by_failed_write backfill_from_one consensus.skip_recovery
    consensus.skip_search count_leaving_replica discard_unconfirmed_hedges pool.ignore_digests forget_former_member
    market.award_skips_admission no_restamp_on_read no_restart_merge no_seal pool.complete_before_sync
    no_seal_after_other_owner restamp_after_fence restart_merge_from_one
    single_reply_read unconditional_renewal unowned_read pool.trust_every_restart server.witness_ignores_position
    resume_without_fence)
  add_planted_bug_test(contention "" read_uncommitted_write)
  add_planted_bug_test(old_disks "not linearizable" server.ignore_host_record)
  add_planted_bug_test(slow_takeovers "" fence_ignores_running_writes)
  add_planted_bug_test(lost_racks "" pool.removal_lowers_copies pool.status_skips_inspection)
  add_planted_bug_test(mistaken_removals "" pool.removal_changes_quorum consensus.removal_changes_quorum)
  add_planted_bug_test(declarations "" consensus.ignore_changed_rack market.keep_grants_above_limit)
  # A gateway never returns an aborted write, so a member that shows one fails the read.
  add_planted_bug_test(failed_writes "for a block that a failed write hides" show_aborted_write)
  add_planted_bug_test(failed_writes "not linearizable" accept_void_version --irreversible-writes)
  add_planted_bug_test(failed_writes "unreadable with a majority" copy_undecided_version --irreversible-writes)
  add_planted_bug_test(lost_blocks "" skip_lost_block)
  add_planted_bug_test(lost_blocks "unhealthy pool" pool.release_salvage_source)
  add_planted_bug_test(late_volumes "lost volume" pool.write_before_layout)
  add_planted_bug_test(absent_racks "unreadable with a majority" recovery_ignores_racks pool.ignore_disk_evidence)
  add_planted_bug_test(slow_repairs "unreadable with a majority" pool.destination_votes_at_once)
  add_planted_bug_test(many_gateways "unavailable despite a standby" fence_without_turn)
  add_planted_bug_test(
    connections "not linearizable"
    nbd.skip_probe nbd.ignore_close nbd.ignore_later_read nbd.ignore_later_write nbd.overtake_closed_connection
    nbd.no_grace_period nbd.complete_abandoned_write)
  add_planted_bug_test(guests "not linearizable" writer.repeat_without_check writer.ignore_migration
                       writer.register_once)
  add_planted_bug_test(guests "sole writer" writer.suspect_every_owner)
  set(SNAPSHOT_BUGS
      commit_unanswered_link cut_at_control_write cut_shard_by_shard drop_seals_before_history handover_ignores_queue
      keep_preserved_blocks merge_overwrites_entry preserve_for_hidden_cut preserve_no_rewrite preserve_only_rewrites preserve_zeros_as_hole
      prior_version_from_one_reply read_live_without_entry read_newest_version read_without_agreement
      read_without_validation read_without_version_check reuse_uncleared_slot rewrite_ignores_kind skip_slot_probe
      watermark_passes_queue)
  list(TRANSFORM SNAPSHOT_BUGS PREPEND snapshot.)
  add_planted_bug_test(snapshots "" ${SNAPSHOT_BUGS})
  add_planted_bug_test(snapshots "not linearizable" rollback.admit_tenants rollback.skip_trimmed_blocks)
  set(CLONE_BUGS
      flatten_without_check partial_write_ignores_source preserve_hole_as_zeros report_hole_as_zeros rewrite_ignores_kind
      trim_ignores_kind trim_skips_unwritten)
  list(TRANSFORM CLONE_BUGS PREPEND clone.)
  add_planted_bug_test(clones "" ${CLONE_BUGS})
  add_planted_bug_test(clones "which is gone" clone.flatten_leaves_holes clone.flatten_skips_conflict
                       clone.release_source_of_snapshot)
  add_planted_bug_test(exclusive "late write" exclusive.claim_after_release)
  add_planted_bug_test(exclusive "interleaved writers" exclusive.claim_after_loss)
  add_planted_bug_test(none "liveness" ignore_black_hole)
endif()
