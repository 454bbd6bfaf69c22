# Recovery from a minority is explicit

## Problem

Until 0.4.1, `server remove` asserted that a disk was gone, and managers and Raft groups then continued from a minority by
themselves. Whether that lost a write was inferred from the racks of recent removals. The survivors could not know what
the removed servers had done behind a partition, so each heuristic had a counterexample: a lower copy count, a changed rack, a
large rack, an empty disk. A mistaken removal lost acknowledged writes without any warning. These cases were 2 of the 10 items
under "Lost data and wrong answers" in the README, with 8 scripts that were expected to fail.

## Options

| Option | Result |
|---|---|
| More inference | Rejected. Every refinement had needed a later one, and the last made an unrelated removal block a recovery. |
| Refuse every minority | Rejected. Guarantee 1 covers the loss of two of three racks. |
| A removal changes no quorum; one command continues from a minority | Chosen. The assumption that no protocol can check is made once, for named servers and shards. |

## Decisions

- **Two states.** A *removed* server is only replaced. A *fenced* one is excluded from all traffic, and only a confirmed plan
  fences. The stored removals of 0.4.1 are read as fences, because quorums may have changed after them.
- **A server that answers is never given up.** The design refused the plan in that case. Counting the server as a survivor is as safe,
  and needs no second attempt.
- **The plan ID is a checksum of the plan.** The scope is stored on 8 servers during the execution, because the plan shrinks with each
  step, and a repetition after a crash must match the original ID.
- **A plan frees the name of a pool of which nothing remains.** That replaces the deletion of a pool without voters.

## Wrong guesses

- *No silent server that the pool does not name can block a plan.* If the lost servers were a majority of the voters and of a shard,
  they may have moved the shard to it ([proof](../docs/internals/proofs.md#the-lost-servers-may-have-moved-the-shard)). Ignoring
  it [breaks guarantee 1](bugs/group_rebuild/recovery-misses-stopped-holder.md); the planted bug `recovery.ignore_unnamed_holders` shows that. The plan waits in that case only.
  The remedy is to remove the silent server, which by itself is harmless now.
- *A removed server can stay out of gossip.* It keeps its votes, so its peers must find it at a new address. 2 of the first 100 seeds of the
  focus `mistaken_removals` failed on that. It is now listed while it drains. 2 of 200 further seeds showed that the failure
  detector must also keep looking for it.
- *The change makes the code smaller.* It deleted the inference, but the plan, its execution, the command and the API are
  larger: `src` has about 1,000 more lines.

## Checks

The focus `mistaken_removals` removes running servers behind partitions, with no exemption in any check. The planted bugs
`pool.removal_changes_quorum` and `consensus.removal_changes_quorum` restore the old behavior. The checker's exemptions for
undecidable shards and a destroyed directory are deleted, and a Raft group may lose a commit only if a confirmed plan lists it.

## The deleted reproduction scripts

Each relied on a recovery by removal. `git show c05999b:tests/reproductions/NAME.py` prints one. Where a survivor served earlier
data or an unacknowledged write, the test shows that it serves nothing until a plan is confirmed.

| Script | Test |
|---|---|
| `deleted_pool_leaks_after_directory_loss` | `DirectoryLoss.DoesNotUndoAMissedDeletion` |
| `deleted_pool_listed_after_directory_loss` | `LostDirectory.ListsNoDeletedPoolForAMemberThatHasMissedTheDeletion` |
| `deleted_pool_revives_after_directory_loss` | `DirectoryLoss.DoesNotUndoAMissedDeletion` |
| `failed_write_returns_after_removal` | `TwoLostRacks.PlanNamesWhatIsLostAndWhatRemainsAndChangesNothing` |
| `gateway_ignores_recreated_shard` | `LostConfig.RunningGatewayUsesAShardThatIsCreatedAnew` |
| `large_rack_hides_removed_server` | `MissedRepair.*` |
| `lost_last_write_blocks_repair` | `test_repair_ends_although_the_last_write_has_no_intact_copy` |
| `lost_resize_splits_volume_map` | `LostGrowth.DoesNotMisplaceLaterWrites` |
| `maintenance_misses_unregistered_pool` | `LostDirectory.ListsAPoolThatHasNoManagerToRegisterIt` |
| `paused_survivor_serves_overwritten_data` | `LostConfig.SurvivorsOfAPartitionDoNotServeEarlierData` |
| `pending_loss_discards_later_writes` | `RemovedReplicas.ServeAndNeedNoRecoveryWhileNoOtherServerHasRoom` |
| `pool_show_misleads_without_directory` | `LostDirectoryAndVoters.StatusNamesTheRemedyAndTheTarget` |
| `rack_change_hides_lost_writes` | `MissedRepair.*` |
| `read_value_disappears_after_removal` | `TwoLostRacks.PlanNamesWhatIsLostAndWhatRemainsAndChangesNothing` |
| `read_value_of_crashed_gateway_disappears` | `TwoLostRacks.PlanNamesWhatIsLostAndWhatRemainsAndChangesNothing` |
| `rebuild_ignores_removed_spare_rack` | `LostConfig.RemovedRackCountsAlthoughNoSurvivorSawItInThePool` |
| `rebuild_loses_confirmed_change` | `RecoveryPlan.OmitsAChangeThatOnlyTheLostServersStored` |
| `rebuild_places_lost_shard_anew` | `LostConfig.ShardThatNoSurvivorKnowsIsPlacedAnewOnlyUnderAPlan` |
| `rebuild_trusts_outdated_replica` | `LostConfig.SurvivorThatMissedALoweredCopyCountServesNothing` |
| `rebuilt_directory_forgets_deletion` | `DirectoryRebuild.DoesNotUndoAMissedDeletionWithoutATombstone` |
| `removed_pool_advises_removal` | `VoterlessPool.KeepsItsNameUntilItsSilentMembersAreRemoved` |
| `removed_servers_acknowledge_writes` | `RemovedReplicas.AreCopiedBeforeTheyExit` |
| `replaced_disk_hides_lost_writes` | `MissedRepair.*` |
| `restarted_removed_servers_serve_old_data` | `ThreeRemovedReplicas.AreCopiedAfterTheyRestartWithTheKnowledgeOfTheirRemoval` |
| `rollback_after_dropped_standby` | `ShardRecovery.RecoveryWaitsForTheSilentHolderOfAWrite` |
| `silent_server_blocks_rebuild` | `HalfOfTheVoters.RebuildsTheGroupAlthoughAnUnrelatedServerIsSilent` |
| `status_advises_accept_loss_during_repair` | `RemovedReplicas.ReportTheSizeOfTheirRepair` |
| `survivor_misses_seal` | `TwoLostRacks.PlanNamesWhatIsLostAndWhatRemainsAndChangesNothing` |
| `survivor_rejects_returned_sources` | `RemovedMajority.LeavesNoSurvivorThatServesEarlierData` |
| `unrelated_removal_blocks_recovery` | `RecoveryPlan.ReportsNoLostWritesBecauseOfAnUnrelatedRemovalInAThirdRack` |
| `volume_id_reused_after_rebuild` | `LostCatalog.IdentifierOfALostVolumeIsNotReused` |
| `volume_lost_after_group_rebuild` | `RebuildFromOneRack.KeepsTheVolumeOfAnAcknowledgedWrite` |
| `voterless_delete_skips_guard` | `VoterlessPool.KeepsItsNameUntilItsSilentMembersAreRemoved` |
| `write_acknowledged_in_two_racks` | `ShardRecovery.RemovalOfTwoOfFourRacksLeavesReadsButNoWrites` |
