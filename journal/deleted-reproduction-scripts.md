# The reproduction scripts, and the test that replaces each

Version 0.4.1 had 308 scripts in `tests/reproductions`, each of which showed one bug on real processes. 249 never ran.
`git show c05999b:tests/reproductions/NAME.py` prints one.

Each script was ported, or its description was compared with a faster test, or its mechanism is gone. The bug's entry was
not enough: some entries name a test of a neighbouring bug, or only the script itself.

| Script | Test |
|---|---|
| `abandoned_delete_destroys_new_volume` | `HttpServer.CancelsAChangeWhoseClientHasDisconnected` |
| `abandoned_http_change_not_audited` | `test_change_whose_client_has_disconnected_is_logged` |
| `abandoned_http_changes_block_api` | `test_abandoned_changes_use_up_no_connection` |
| `abandoned_trim_blocks_shard` | `SettlementTest.AbandonedTrimIsOverwrittenInShortStepsAndKeepsTheHoles` |
| `aborted_trim_blocks_repair` | `SparseTrim.DelaysNoRepairOnceItIsAborted` |
| `aborted_write_counts_toward_majority` | None. Standbys no longer borrow the granted space, which its set-up needed. The nearest is `SettlementTest.DeferredOverwriteIsReadableFromAFullMajority`. |
| `attachments_starve_tls_write` | `ClosedConnectionTest.AttachmentRequiresNoNewProof` |
| `audit_log_omissions` | `test_refused_requests_are_logged` |
| `audit_log_omits_oversized_request` | `test_oversized_requests_are_logged` |
| `block_status_exceeds_memory_limit` | `TransmissionTest.BlockStatusIsChargedByItsLength` |
| `block_status_stalls_other_pools` | `RequestQueue.BlockStatusRequestsArePaced` |
| `blocked_rack_drain_drops_voters` | `GroupHostTest.DrainingRackVotesUntilItsDataHasMoved` |
| `cancelled_maintenance_refuses_next` | `MaintenanceWindow.OfAServerEndsWithTheCancellationOfItsRack` |
| `cancelled_move_overfills_server` | `LeavingReplica.LimitsNewVolumesToItsGrant` |
| `check_history` | `test_history` |
| `cloned_disk_stale_read` | `ThreeCopies.CloneWaitsWhileItsOriginalMayBeInAMajority` |
| `closed_connection_overtakes_open_one` | `SecondConnection.IsNotOverwrittenByAWriteOfAClosedOne` |
| `closed_log_pipe` | `LogPipeTest.SurvivesAClosedPipe` |
| `completed_pool_delete_reports_failure` | `PoolDeletion.SucceedsIfTheGroupEndsBeforeItsAnswerArrives` |
| `concurrent_maintenance_both_admitted` | `MaintenanceWindow.TwoRacksThatAPoolNeedsAreNotAdmittedTogether` |
| `confirmation_trusts_old_disk` | `TwoCopies.ConfirmationDoesNotCoverALaterCopyAtAnotherPath` |
| `confirmed_server_needs_peer_link` | `ThreeServers.ConfirmedReplicaServesWithoutALinkToAPeer` |
| `copy_reduction_keeps_corrupt_copy` | `Corruption.LowerCopyCountRepairsTheRemainingReplicaFirst` |
| `copy_reduction_keeps_maintained_replica` | `MaintenanceWindow.LosesItsReplicasFirstIfTheCopiesAreLowered` |
| `corrected_rack_blocks_writes` | `Resumption.ReplicaIsACopyAgainInItsFormerRack` |
| `corrected_rack_deadlocks_move` | `BlockedMove.KeepsItsDrainingSourceIfTheNextReplicasShareARack` |
| `corrupt_last_write_blocks_shard` | `Corruption.UnreadableLastWriteAffectsOnlyItsBlock` |
| `creation_fails_in_rack_outage` | `PoolCreation.WaitsForASecondVoterBeyondSeveralFailureDetections` |
| `cut_off_gateway_exhausts_read_only_epochs` | `ReadOnlyResumption.FutileOrdinaryFencesDoNotExhaustTheReadOnlyEpochs` |
| `damaged_last_commit_rolls_back` | `LostBlock.DamageToTheLastWriteBeforeAPowerLossIsNoRollback` |
| `delete_guard_after_manager_change` | `DeleteGuard.OutlastsAGatewayThatDiesWithTheManager` |
| `delete_guard_misses_attachment_after_partition` | `ShardMajority.DelaysADeletionUntilItsClientsCanHaveReported` |
| `delete_guard_misses_new_attachment` | `DeleteGuard.CoversANewAttachmentWhoseGatewayKnowsOnlyASilentManager` |
| `delete_guard_misses_old_gateway` | None. Programs of different releases no longer share a cluster. |
| `deleted_pool_key_opens_new_pool` | `TlsTest.KeyOpensNoLaterPoolOfTheSameName` |
| `deleted_pool_leaks_after_directory_loss` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `deleted_pool_listed_after_directory_loss` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `deleted_pool_returns` | `MissedDeletion.OutlastsItsTombstones` |
| `deleted_pool_revives_after_directory_loss` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `deleted_pool_serves_attachment` | `LaggingVoters.DoNotReplaceThePresentPool` |
| `disc_cuts_off_slow_reader` | `TransmissionTest.EndOfGracePeriodCancelsOnlyWritesAndDelaysNoLaterConnection` |
| `disk_copy_at_same_address` | `ResumedCopy.SupersedesTheOriginalForANewGateway` |
| `disk_copy_behind_partition` | The [host record](host-record.md) has replaced its mechanism. |
| `disk_copy_on_renamed_host` | `TwoCopies.CopyThatTakesTheAddressOnAnotherHostDoesNotResume` |
| `dns_outage_at_start` | `test_start_waits_until_a_join_name_resolves` |
| `down_server_hidden_by_namesake` | `DuplicateNameWithData.SilentOneIsListedAsDown` |
| `drain_blocked_by_voters_names_nothing` | `ThreeServers.DrainNamesTheShortfallOfVoters` |
| `drain_discards_recovering_sector` | `LostBlock.DrainedServerRepairsTheBlockWhenItsSectorRecovers` |
| `drain_in_rack_outage_loses_quorum` | `GroupHostTest.DrainBeforeAFailureIsDetectedLeavesARunningMajority` |
| `drain_moves_data_into_maintenance` | `MaintenanceWindow.KeepsTheReplicasOfADrainAway` |
| `empty_mounts_end_voter_quorum` | `GroupHostTest.RegainsAVoterAsSoonAsItsDiskReturns` |
| `empty_standbys_fill_index` | `MetadataSpace.StandbyKeepsNoEmptyObject` |
| `enlarged_device` | `test_restarts_on_an_enlarged_data_file` |
| `expired_maintenance_returns_after_restart` | `MaintenanceWindow.StaysExpiredAfterAllServersRestart` |
| `failed_cluster_up_keeps_flags` | `test_failed_growth_is_not_saved` |
| `failed_starts_defeat_confirmation` | `ThreeServers.FailedStartsKeepTheEvidence` |
| `failed_sync_trusted_after_restart` | `StoreFailedSyncTest.RecoveredStateSurvivesTheLossOfTheCache` |
| `failed_write_hides_block` | `AbortedWrite.DoesNotHideItsBlockFromAMajority` |
| `failed_write_returns_after_cancelled_reduction` | `VersionMerge.CancelledMoveToFewerCopiesDoesNotSelectAnEarlierVoidVersion` |
| `failed_write_returns_after_removal` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `failed_write_returns_after_restart` | `CommitState.SealWithoutAWatermarkSettlesTheVersionsBelowIt` |
| `failed_write_returns_with_two_copies` | `CommitState.CompleteRangeOutlastsALaterIncompleteWrite` |
| `failing_source_blocks_repair` | `Corruption.SourcesWithReadErrorsDoNotDelayAMove` |
| `failures_during_drain` | `ShardRecovery.ReadsSurviveTheLossOfDestinationReplicaAndVoterQuorum` |
| `fence_waits_for_unneeded_slow_link` | `test_fence_does_not_wait_for_a_slow_link_that_no_majority_needs` |
| `first_confirmation_ends_no_wait` | The [host record](host-record.md) has replaced its mechanism. |
| `foreign_data_over_old_store` | `test_foreign_data_over_a_store_is_refused_and_left_unchanged` |
| `former_majority_serves_stale_layout` | `FormerReplicas.AreNoMajorityOfTheirShard` |
| `full_metadata_hides_rollback` | `OneServer.DetectsARollbackWithAFullMetadataMap` |
| `full_replica_blocks_reads` | `SettlementTest.WriteThatAFullReplicaRefusedAffectsOnlyItsBlock` |
| `full_replicas_hide_deferred_block` | `SettlementTest.DeferredOverwriteIsReadableFromAFullMajority` |
| `full_standby_blocks_reads` | `SettlementTest.AcknowledgedWriteAboveARefusedOneStaysReadableOnAFullStandby` |
| `full_standby_hides_last_write` | `SettlementTest.FullStandbyAcceptsTheRewriteOfTheLastWrite` |
| `full_volume_blocks_raised_iops` | `test_pool_that_its_volumes_fill_gets_far_more_iops` |
| `gateway_ignores_recreated_shard` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `gateway_restart_ends_delete_guard` | `TransmissionTest.ShutdownReportsNoDetachment` |
| `gateway_revoke_misses_newer_credential` | `test_revocation_covers_a_credential_that_only_silent_servers_know` |
| `gateway_starvation` | `Takeover.CompetingGatewaysAreServedInTurn` |
| `gateway_subtable_ignored` | `test_config_error_names_its_line` |
| `gateways_livelock_in_settlement` | `SettlementTest.GatewaysDoNotDeposeEachOtherThroughoutALongSettlement` |
| `grants_exceed_lowered_iops` | `LedgerTest.RestartWithFewerIopsReducesTheGrants` |
| `handshake_flood_from_own_address` | None. It is now an assumption of [guarantees.md](../docs/guarantees.md): a firewall limits such floods. |
| `handshake_thread_after_turnover` | `test_every_thread_works_after_the_join_server_has_died` |
| `headroom_counts_unusable_capacity` | `RackLoss.DoesNotCountDrainedServers` |
| `headroom_with_unequal_racks` | `RackLoss.CountsOneCopyPerRack` |
| `healthy_during_crash_loop` | `ServerRestart.CrashLoopDegradesThePoolUntilItEnds` |
| `healthy_while_large_requests_fail` | `TrafficMonitor.TimeoutCountsAsRecurringUntilARequestSucceeds` |
| `healthy_while_requests_fail` | `FailedRequests.DegradeThePoolIfTheyRecur` |
| `healthy_with_write_on_dead_destination` | `SilentDestination.DegradesThePoolUntilItsMoveIsCancelled` |
| `healthy_with_write_on_dead_standby` | `SilentStandby.DegradesThePoolUntilEveryReplicaHasItsWrites` |
| `http_api_needs_original_join_address` | `test_every_thread_works_after_the_join_server_has_died` |
| `http_header_limit_not_cumulative` | `HttpServer.LimitsTheSumOfAllHeaderSegments` |
| `http_init_needs_original_join_address` | `test_gateway_repeats_it_after_its_join_server_has_died` |
| `http_trailer_aborts_gateway` | `HttpServer.RefusesOversizedTrailer` |
| `hung_disk_not_reported` | `DiskCondition.StalledDiskIsListedAndCanBeRetiredWhileItsServerRuns` |
| `identical_disk_copy_behind_partition` | The [host record](host-record.md) has replaced its mechanism. |
| `idle_thread_join_address` | `test_every_thread_works_after_the_join_server_has_died` |
| `index_full_with_few_volumes` | `SmallObjectTest.FullDeviceAcceptsOverwrites` |
| `inherited_p99_miss_ends_early` | `Degradation.FewLateRequestsProlongAnInheritedMiss` |
| `init_counts_silent_server_twice` | `test_succeeds_with_two_of_three_servers_that_join_by_host_name` |
| `init_refuses_per_rack_join_names` | `test_succeeds_if_each_rack_has_its_own_join_names` |
| `intermittent_reads_lose_drained_data` | `StoreReadErrorTest.FailuresThatAlternateWithSuccessfulReadsAreNoDataLoss` |
| `interrupted_extension_shortens_maintenance` | None. Programs of different releases no longer share a cluster. |
| `interrupted_rewrite_blocks_read_only_block` | `ReadOnlyResumption.InterruptedRewriteLeavesItsBlockReadable` |
| `isolated_voter_serves_stale_layout` | `IsolatedVoters.DoNotServeALayoutFromBeforeAConfirmedChange` |
| `killed_tls_client_late_write` | `SecondConnection.ReadsNoLateWriteOfOneThatClosedBeforeItStarted` |
| `killed_tls_client_stale_write` | `test_client_is_killed_during_a_slow_write` |
| `large_rack_hides_removed_server` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `late_write_after_disconnect` | `ClosedConnectionTest.PauseOfWaitingConnectionCountsTowardItsGracePeriod` |
| `latency_alert_fires_for_large_requests` | `TrafficMeter.P99IsPerIoUnitAndHistogramIsPerRequest` |
| `long_trim_bypasses_read_only_rule` | `ReadOnlyResumptionWithLongTrim.OldDiskThatHidesAResumptionRevivesNoFailedTrim` |
| `lost_last_write_blocks_repair` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `lost_resize_splits_volume_map` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `maintenance_dry_run_accepts_invalid_duration` | `test_dry_run_of_a_maintenance_validates_the_duration` |
| `maintenance_ignores_standby_space` | `test_is_not_approved_while_full_standbys_fail_writes` |
| `maintenance_misses_unregistered_pool` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `manager_without_quorum_hides_remedy` | `ThreeServers.ManagerThatCannotCommitStepsDownAndTheStatusAdvisesAConfirmation` |
| `measured_profile_lost_in_power_loss` | `ReplaceFile.SyncsTheDirectoryAfterTheRename` |
| `measured_server_attracts_nothing` | `test_new_server_with_a_measured_disk_attracts_replicas` |
| `move_waits_for_unsettled_block` | `test_repair_ends_although_an_unsettled_block_is_corrupt` |
| `moved_disk_declared_old` | `ThreeServers.DisksThatReturnToTheirFirstPathAreNotOld` |
| `mtu_black_hole` | `MtuBlackHole.ServerPortLeavesThePoolHealthy` |
| `namesake_discards_last_intact_copy` | `LostBlock.StatusNamesASilentReplicaWhoseNameAnotherServerHas` |
| `namesake_ends_delete_guard` | `ThreeCopies.NamesakesOfASilentMajorityPermitNoUnforcedDeletion` |
| `namesake_ends_pool_delete_guard` | `ThreeCopies.NamesakesOfAllReplicasPermitNoUnforcedPoolDeletion` |
| `namesake_forks_group` | `test_new_server_with_the_name_of_a_stopped_voter_lets_no_old_disk_fork_the_group` |
| `new_manager_deletes_volume_attached_in_partition` | `test_new_manager_spares_a_volume_that_was_attached_in_a_partition` |
| `new_server_attracts_nothing` | `test_servers_that_join_through_an_empty_one_attract_replicas` |
| `old_disk_after_resumption` | `TwoCopies.OriginalDiskIsUnverifiedAfterItsCopyHasResumedWithoutAManager` |
| `old_gateway_acknowledges_two_copies` | None. Programs of different releases no longer share a cluster. |
| `old_gateway_epoch_admits_original_disk` | None. Programs of different releases no longer share a cluster. |
| `old_gateway_needs_peer_link` | None. Programs of different releases no longer share a cluster. |
| `old_gateway_reads_original_disk` | None. Programs of different releases no longer share a cluster. |
| `old_gateway_seal_hides_block` | None. Programs of different releases no longer share a cluster. |
| `old_gateway_writes_to_unannounced_copy` | None. Programs of different releases no longer share a cluster. |
| `old_manager_deletes_attached_volume` | None. Programs of different releases no longer share a cluster. |
| `old_manager_discards_last_intact_copy` | None. Programs of different releases no longer share a cluster. |
| `old_voter_forks_group` | `ThreeServers.BackupDoesNotVoteAfterTheDiskWasConfirmedAtAnotherPath` |
| `one_copy_neighbor_delays_other_pools` | `StoreCorruptionTest.ConfirmationOfAnOnlyCopyDelaysNoOtherObject` |
| `one_copy_pool_misses_iops` | `StoreCorruptionTest.OnlyCopiesUnderLoadNeedNoEmptyCommitAndSurviveDamage` |
| `ordinary_fences_exhaust_read_only_epochs` | None. Programs of different releases no longer share a cluster. |
| `original_disk_inherits_copy_identity` | The [host record](host-record.md) has replaced its mechanism. |
| `overlapping_start_hides_old_disk` | `TwoCopies.CopyThatCannotRecordItselfOnTheHostDoesNotResume` |
| `partitioned_gateway_stale_write` | `test_client_fails_over_from_a_partitioned_gateway` |
| `past_congestion_delays_failover` | `test_failover_costs_only_a_hedge_after_a_congestion` |
| `paused_gateway_stale_write` | `test_client_fails_over_from_a_paused_gateway` |
| `paused_reader_slows_large_writes` | `TransmissionTest.UnreadRepliesDoNotSlowTheSplitWriteOfAnotherConnection` |
| `paused_survivor_serves_overwritten_data` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `paused_tls_client_degrades_pool` | `GatewayReports.WaitForTheClientsHostMissesNoWindow` |
| `paused_tls_client_disconnected` | `PausedClientTest.ZeroWindowOutlastsTheSendTimeout` |
| `pending_loss_discards_later_writes` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `pool_delete_takes_rejecting_firewall_for_stop` | `test_rejecting_firewall_does_not_pass_for_stopped_replicas` |
| `pool_show_misleads_without_directory` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `pools_fill_metadata` | `MetadataSpace.RepairsEveryAcceptedPool` |
| `power_loss_with_absent_rack` | `GroupHostTest.RecoversFromPowerLossWithTwoDeadVotersAndOneOldDisk` |
| `queued_writes_exceed_memory_limit` | `TransmissionTest.SmallPayloadKeepsNoReceiveBufferAlive` |
| `rack_change_hides_lost_writes` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `rack_drain_skips_namesake` | `test_rack_drain_is_refused_while_one_of_two_servers_with_one_name_is_down` |
| `rack_drain_skips_silent_server` | `RackDrain.ChangesNothingWhileAServerOfTheRackIsSilent` |
| `rack_loss_deadlocks_move` | `BlockedMove.KeepsItsDrainingSourceIfAnotherReplicaFailsWithoutAFurtherRack` |
| `rack_restart_moves_within_grace` | `ServerRestart.NewManagerKeepsTheGracePeriodOfACleanStop` |
| `raised_capacity_releases_iops` | `RaisedIops.StayGrantedIfAHigherCapacityDoesNotFit` |
| `raised_capacity_waits_for_own_iops` | `RaisedCapacity.IsMetIfAllIopsAreSold` |
| `raised_capacity_with_lower_p99_stays_unmet` | `RaisedCapacity.IsMetIfAllIopsAreSold` |
| `raised_copies_release_iops` | `RaisedCopyCount.KeepsTheIopsUntilTheCopiesExist` |
| `raised_iops_deadlocks_grants` | `FullFleet.MeetsRaisedIopsAndKeepsTheCapacity` |
| `raised_p99_reports_false_latency` | `TrafficMonitor.RaisedTargetDiscardsTheLateCounts` |
| `raised_target_releases_grants` | `RaisedTarget.KeepsThePreviousCapacity` |
| `read_fails_with_intact_copies` | `Corruption.ReadCombinesReplicasThatEachHaveAnotherCorruptBlock` |
| `read_only_route_loses_acknowledged_write` | `ReadOnlyResumption.GatewayLeavesItsReadOnlyRouteAfterAConfirmation` |
| `read_only_seal_blocks_old_gateway` | None. Programs of different releases no longer share a cluster. |
| `read_value_disappears` | `ShardRecovery.ValueThatWasReadSurvivesADiskThatIsKnownToBeOld` |
| `read_value_disappears_after_removal` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `read_value_disappears_with_old_disk` | The [host record](host-record.md) has replaced its mechanism. |
| `read_value_of_crashed_gateway_disappears` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `reading_gateway_closes_writer` | `DeposedWriter.SendsItsWriteAgainUnlessTheOtherGatewayHasWrittenTheBlock` |
| `reads_wait_behind_blocked_writes` | `RequestQueue.WritesWithoutAQuorumDelayNoReadAndFailTogether` |
| `reads_wait_behind_expiring_writes` | `TransmissionTest.FailingSplitWritesDelayNoRead` |
| `reads_wait_behind_split_writes` | `TransmissionTest.BlockedSplitWritesDelayTheReadsBetweenThemOnlyOnce` |
| `reads_wait_behind_stalled_writes` | `RequestQueue.WritesToAStalledDiskDelayNoReadAndFailTogether` |
| `reboot_blocks_old_gateway_reads` | None. Programs of different releases no longer share a cluster. |
| `rebooted_member_never_resumes` | `TwoCopies.RebootedReplicaResumesWithoutAnyRequest` |
| `rebuild_ignores_removed_spare_rack` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `rebuild_loses_confirmed_change` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `rebuild_places_lost_shard_anew` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `rebuild_trusts_outdated_replica` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `rebuilt_directory_forgets_deletion` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `reconnect_order` | `ClosedConnectionTest.ConnectionWaitsForOneThatIsItselfWaiting` |
| `recoverable_block_reported_lost` | `LostBlock.StatusNamesASilentReplicaWhoseNameAnotherServerHas` |
| `remove_by_shared_name_hits_namesake` | `test_removal_by_a_shared_name_is_refused_while_one_server_restarts` |
| `remove_clone_removes_original` | `RemovalGuard.RefusesTheNameOfAStoppedClone` |
| `remove_drained_clone_removes_original` | `test_retirement_of_a_clone_spares_the_original` |
| `remove_ignores_gossip_liveness` | `RemovalGuard.RefusesAServerThatOnlyTheCallerCannotReach` |
| `remove_takes_timeout_for_silence` | `test_removal_takes_no_timeout_of_the_operator_for_silence` |
| `remove_trusts_one_isolated_server` | `test_removal_does_not_trust_one_server_without_gossip` |
| `removed_pool_advises_removal` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `removed_servers_acknowledge_writes` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `renamed_rack_reports_down_server` | `MembershipTest.RenamedRackLeavesNoDownServer` |
| `repeated_epoch_admits_original_disk` | `ResumedCopy.SupersedesTheOriginalAfterAnotherOwnersFenceOfTheSameEpoch` |
| `replaced_disk_hides_lost_writes` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `replan_strands_raised_iops` | `RaisedIops.AboveThoseOfOneServerAreMetOnceServersArrive` |
| `restart_during_disk_replacement` | `ShardRecovery.RepairResumesOnTheDestinationOfItsCancelledMove` |
| `restart_during_rack_outage` | `test_io_continues_through_a_rack_loss_and_a_restart` |
| `restart_forgets_recoverable_blocks` | `LostBlocks.OneThatStaysLostDoesNotStopTheSalvageAfterARestart` |
| `restart_needs_retired_join_names` | `test_servers_restart_after_their_join_names_are_deleted` |
| `restarted_removed_servers_serve_old_data` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `restore_after_move_changes_identity` | The [host record](host-record.md) has replaced its mechanism. |
| `retained_iops_block_raised_capacity` | `test_capacity_grows_on_servers_without_iops_after_the_iops_were_raised` |
| `retained_versions_stall_repair` | `AbortedWrite.HandoversUnderASealDoNotAccumulateRetainedVersions` |
| `retried_pool_set_applies_twice` | `LateRequest.TargetChangeTakesEffectOnce` |
| `returned_rack_lacks_voters` | `GroupHostTest.RegainsTheSixthVoterAsSoonAsItsRackReturns` |
| `returning_server_lacks_seal_space` | `MetadataSpace.ReplicaWithoutSpaceForItsSealsMoves` |
| `revocation_ignored_after_partition` | `PoolCredential.CatalogWithEmptyCacheDetectsRevocationWithoutTheManager` |
| `revoke_fails_after_old_gateway_stops` | None. Programs of different releases no longer share a cluster. |
| `revoke_misses_idle_old_gateway` | None. Programs of different releases no longer share a cluster. |
| `revoke_misses_idle_old_gateway_beside_new_one` | None. Programs of different releases no longer share a cluster. |
| `revoke_misses_old_gateway` | None. Programs of different releases no longer share a cluster. |
| `revoke_misses_old_gateway_beside_idle_one` | None. Programs of different releases no longer share a cluster. |
| `revoke_reports_missing_credential` | `RepeatedRevocation.SucceedsAcrossAManagerRestart` |
| `revoked_credential_keeps_new_connection` | `PoolCredential.CatalogWithEmptyCacheDetectsRevocationWithoutTheManager` |
| `revoked_gateway_keeps_http_links` | `test_revocation_cuts_off_the_http_api_and_refusals_are_audited` |
| `rollback_after_dropped_standby` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `rotation_accepted_beside_old_servers` | None. Programs of different releases no longer share a cluster. |
| `rotation_fails_http_requests` | `test_fails_no_http_request` |
| `rotation_invalidates_gateway_token_early` | `test_token_of_a_replaced_credential_is_valid_until_the_rotation_ends` |
| `rotation_skips_unreachable_racks` | `test_is_refused_while_a_server_that_the_operator_cannot_reach_lacks_a_step` |
| `rotation_strands_gateway_thread` | `test_reaches_every_thread_of_an_idle_gateway` |
| `rotation_strands_paused_server` | `test_paused_processes_load_the_secret_after_missing_every_step` |
| `seals_block_repair` | `MetadataSpace.SealsLeaveRoomForOtherPoolsAndRepairs` |
| `seals_fill_metadata` | `MetadataSpace.SealsOfAllVolumesFitAFullMap` |
| `second_failed_write_returns` | `VersionMerge.WriteWithoutAQuorumBetweenTwoVoidVersionsSelectsNeither` |
| `self_revocation_reports_failure` | `test_gateway_revokes_itself_only_if_it_reports_success` |
| `server_pause_closes_writer` | `PartlyStoredWrite.SucceedsAfterTheSettlementOfAReaderThatReachesEveryMember` |
| `short_export_name_reused` | `test_required_volume_id_protects_a_recreated_volume` |
| `short_read_outages_lose_drained_data` | `StoreReadErrorTest.OutageOfTheWholeDeviceStopsTheStoreAfterAMinuteAndIsNeverDataLoss` |
| `sigterm_drops_large_request` | `TransmissionTest.ShutdownCompletesSplitRequest` |
| `sigterm_reset_discards_replies` | `ClosedConnectionTest.ShutdownKeepsTheSocketUntilItsRepliesAreDelivered` |
| `silent_server_blocks_rebuild` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `silent_standby_grows_seals` | `SilentStandby.CausesNoFurtherConfigsOnceItIsDown` |
| `silent_tls_client_closed_in_restart` | `SilentClient.SentWriteIsAbortedOnlyIfAnotherConnectionWaitsForItsBlock` |
| `slo_ignores_abandoned_requests` | `GatewayReports.AbandonedRequestMissesEachWindowInWhichItWaited` |
| `slo_ignores_failed_block_status` | `GatewayReports.FailedBlockStatusCountsAsAnError` |
| `slo_misses_after_gateway_restart` | `test_stopped_gateway_misses_no_window_once_its_volume_is_served_again` |
| `slow_bad_sector_blocks_drain` | `StoreReadErrorTest.SlowErrorsAreRetriedOnceForAllRequests` |
| `slow_disk_backlog_fails_requests` | `DiskBacklog.WriteDoesNotTimeOutWhileAcknowledgedOnesComplete` |
| `slow_downlink_fails_backup` | `SaturationByReads.KnownIssueSlowDownlinkFailsReads` |
| `slow_gateway_link_closes_connection` | `PartlyStoredWrite.SucceedsAfterTheSettlementOfAReaderThatReachesEveryMember` |
| `slow_link_amplifies_writes` | `Saturation.FailsNoRequest` |
| `small_objects_fill_index` | `IndexSpace.HoldsEveryAcceptedVolumeAndIsReturnedByADeletion` |
| `small_server_blocks_volumes` | `MetadataSpace.PoolLeavesAFullServerForANewVolume` |
| `snapshot_too_large_for_new_voter` | `MetadataSpace.NewVoterStoresACompactSnapshot` |
| `stale_block_after_crash` | `StoreLostWriteTest.RecoveryDropsAWriteWhoseAddressHasOtherDataWithTheSameCrc` |
| `stale_directory_in_election` | `LaggingVoters.DoNotAnswerDuringAnElection` |
| `stale_host_id_blocks_disk_replacement` | `test_earlier_change_of_a_host_name_blocks_no_disk_replacement` |
| `stale_members_serve_deleted_volume` | `test_replicas_that_missed_a_deletion_do_not_serve_the_deleted_volume` |
| `stale_seal_aborts_read_value` | `AbortedWrite.SealOfAMinorityDoesNotAbortAValueThatIsReadLater` |
| `stalled_disk_and_slow_link_block_reads` | `SaturationWithLongQueue.FailsNoReadBesideAStalledDisk` |
| `stalled_disk_blocks_reads` | `SettlementTest.WaitsForAStalledDiskOnlyOnce` |
| `stalled_disk_hangs_writes_past_timeout` | `SaturationWithoutQuorum.DoesNotHideAStalledDisk` |
| `stalled_writes_time_out_per_volume` | `RequestQueue.WritesOfSeveralVolumesToAStalledDiskFailTogether` |
| `standby_data_deadlocks_repair` | `ConcurrentBackfills.EndAlthoughStandbysUseTheirSpace` |
| `standby_data_takes_granted_space` | `StandbyData.IsNotSoldToANewPool` |
| `status_advises_accept_loss_during_repair` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `stopped_replicas_serve_deleted_pool` | `test_pool_keeps_its_name_until_its_stopped_replicas_return` |
| `survivor_misses_seal` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `survivor_rejects_returned_sources` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `takeover_timeout_per_shard` | `Takeover.WaitsForAPausedGatewayOnlyOnceForAllItsSessions` |
| `tenant_signature_refuses_disk` | `test_signature_in_tenant_data_does_not_block_a_superblock_repair` |
| `three_absent_voters_block_reads` | `Resumption.ReplicaServesAtANewAddress` |
| `tls12_large_write_closes_connection` | `ClosedConnectionTest.LargeWriteNeedsOneProofForAllOfItsShards` |
| `tls12_overwrite_closes_connection` | `RequestQueue.AcquiredRangeHasNoConflictWithEarlierWriters` |
| `tls12_write_closes_after_outage` | `RequestQueue.RangeIsAcquiredAgainAfterAnOutage` |
| `tls12_write_closes_beside_disjoint_writer` | `RecentWriters.FindsNoConflictBetweenSeparateRegions` |
| `tls12_write_exhausts_probes` | `test_largest_write_over_tls_1_2_succeeds_beside_other_clients` |
| `tls_cold_start` | `TlsTest.KeyLookupDoesNotCountTowardTheHandshakeTimeout` |
| `tls_disc_write_dropped` | `ClosedConnectionTest.LaterConnectionWithoutAConflictCancelsNoWriteBeforeDisconnectRequest` |
| `tls_guest_hangs_after_gateway_power_loss` | `test_qemu_with_keepalive_resumes_after_a_power_loss_of_the_gateway` |
| `tls_limit_counts_unix_connections` | `TlsTest.UnixConnectionsDoNotCountTowardTheLimit` |
| `tls_reads_wait_behind_takeovers` | `test_reads_do_not_wait_behind_the_takeovers_of_writes_without_a_quorum` |
| `tls_write_starves_beside_reader` | `ClosedConnectionTest.ReadsWaitWhileTheirRepliesDelayAProof` |
| `toml_float_changes_rack_name` | `test_config_error_names_its_line` |
| `toml_integer_changes_rack_name` | `test_unquoted_integer_keeps_its_text_as_a_rack` |
| `trim_of_unwritten_range` | `DataPath.SmallZeroingOfUnwrittenBlocksStoresNothingAfterOneOfWrittenBlocks` |
| `trims_run_serially` | `RequestQueue.SmallZeroingsProbeConcurrently` |
| `two_copies_in_one_rack_after_relabel` | `ChangedRackWithoutSpareRack.PoolRefusesWritesAndIsDegradedUntilARackArrives` |
| `two_server_pauses_delay_takeover` | `test_two_pauses_of_a_server_do_not_delay_a_takeover` |
| `unacknowledged_trims_delay_recovery` | `SparseTrim.DelaysNoRepairWhileItIsUnsettled` |
| `unaligned_overwrite_of_lost_block` | `Corruption.UnalignedWriteReplacesALostBlock` |
| `unconfirmed_deletion_fails_volume_list` | `UnconfirmedPoolDeletion.LeavesNoVolumesToList` |
| `unconfirmed_deletion_frees_pool_name` | `test_pool_keeps_its_name_until_its_stopped_replicas_return` |
| `unjoined_server_answers_for_cluster` | `test_server_that_has_not_joined_does_not_answer_for_the_cluster` |
| `unmet_target_refuses_maintenance` | `test_is_admitted_beside_a_target_that_does_not_fit` |
| `unreadable_superblock_refused` | `test_starts_from_the_other_copy_of_an_unreadable_superblock` |
| `unrelated_removal_blocks_recovery` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `unsettled_trim_blocks_shard` | `SettlementTest.LongTrimOnOneMemberIsSettledWithoutReadingItsBlocks` |
| `upgrade_forgets_removals` | None. Programs of different releases no longer share a cluster. |
| `upgrade_omits_storage_identity` | None. Programs of different releases no longer share a cluster. |
| `upgrade_refuses_full_disk` | None. Programs of different releases no longer share a cluster. |
| `upgraded_survivor_never_recovers` | None. Programs of different releases no longer share a cluster. |
| `volume_creation_drops_standby_vote` | `test_volume_creation_keeps_the_vote_of_a_standby_without_metadata_space` |
| `volume_exceeds_shard_grant` | `FragmentedPool.IsFilledByANewVolumeOnSoldOutServers` |
| `volume_id_reused_after_rebuild` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `volume_lost_after_group_rebuild` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `volume_show_omits_idle_gateway` | `DeleteGuard.NewManagerListsAllAttachmentsOrNone` |
| `volumes_fill_metadata` | `MetadataSpace.RefusesVolumesThatDoNotFit` |
| `voteless_standby_blocks_new_address` | The [host record](host-record.md) has replaced its mechanism. |
| `voterless_delete_skips_guard` | Listed in [explicit-recovery.md](explicit-recovery.md). |
| `waiting_connection_loses_disc_write` | `ClosedConnectionTest.ProgressOfAnEarlierConnectionExtendsTheGracePeriod` |
| `write_acknowledged_in_two_racks` | Listed in [explicit-recovery.md](explicit-recovery.md). |
