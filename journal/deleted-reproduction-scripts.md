# The reproduction scripts, and the test that replaces each

Version 0.4.1 had 308 scripts in `tests/reproductions`, each of which showed one bug on real processes. 249 never ran.
`git show c05999b:tests/reproductions/NAME.py` prints one.

A script was deleted only after its description had been compared with the body of the test below. The bug's entry was
not enough: some entries name a test of a neighbouring bug, or only the script itself.

| Script | Test |
|---|---|
| `abandoned_delete_destroys_new_volume` | `HttpServer.CancelsAChangeWhoseClientHasDisconnected` |
| `abandoned_trim_blocks_shard` | `SettlementTest.AbandonedTrimIsOverwrittenInShortStepsAndKeepsTheHoles` |
| `aborted_trim_blocks_repair` | `SparseTrim.DelaysNoRepairOnceItIsAborted` |
| `attachments_starve_tls_write` | `ClosedConnectionTest.AttachmentRequiresNoNewProof` |
| `block_status_exceeds_memory_limit` | `TransmissionTest.BlockStatusIsChargedByItsLength` |
| `block_status_stalls_other_pools` | `RequestQueue.BlockStatusRequestsArePaced` |
| `blocked_rack_drain_drops_voters` | `GroupHostTest.DrainingRackVotesUntilItsDataHasMoved` |
| `cancelled_maintenance_refuses_next` | `MaintenanceWindow.OfAServerEndsWithTheCancellationOfItsRack` |
| `cancelled_move_overfills_server` | `LeavingReplica.LimitsNewVolumesToItsGrant` |
| `check_history` | `test_history` |
| `closed_connection_overtakes_open_one` | `SecondConnection.IsNotOverwrittenByAWriteOfAClosedOne` |
| `closed_log_pipe` | `LogPipeTest.SurvivesAClosedPipe` |
| `completed_pool_delete_reports_failure` | `PoolDeletion.SucceedsIfTheGroupEndsBeforeItsAnswerArrives` |
| `concurrent_maintenance_both_admitted` | `MaintenanceWindow.TwoRacksThatAPoolNeedsAreNotAdmittedTogether` |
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
| `deleted_pool_key_opens_new_pool` | `TlsTest.KeyOpensNoLaterPoolOfTheSameName` |
| `deleted_pool_returns` | `MissedDeletion.OutlastsItsTombstones` |
| `deleted_pool_serves_attachment` | `LaggingVoters.DoNotReplaceThePresentPool` |
| `disc_cuts_off_slow_reader` | `TransmissionTest.EndOfGracePeriodCancelsOnlyWritesAndDelaysNoLaterConnection` |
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
| `failed_sync_trusted_after_restart` | `StoreFailedSyncTest.RecoveredStateSurvivesTheLossOfTheCache` |
| `failed_write_hides_block` | `AbortedWrite.DoesNotHideItsBlockFromAMajority` |
| `failed_write_returns_after_cancelled_reduction` | `VersionMerge.CancelledMoveToFewerCopiesDoesNotSelectAnEarlierVoidVersion` |
| `failed_write_returns_after_restart` | `CommitState.SealWithoutAWatermarkSettlesTheVersionsBelowIt` |
| `failed_write_returns_with_two_copies` | `CommitState.CompleteRangeOutlastsALaterIncompleteWrite` |
| `failing_source_blocks_repair` | `Corruption.SourcesWithReadErrorsDoNotDelayAMove` |
| `failures_during_drain` | `ShardRecovery.ReadsSurviveTheLossOfDestinationReplicaAndVoterQuorum` |
| `foreign_data_over_old_store` | `test_foreign_data_over_a_store_is_refused_and_left_unchanged` |
| `former_majority_serves_stale_layout` | `FormerReplicas.AreNoMajorityOfTheirShard` |
| `full_replica_blocks_reads` | `SettlementTest.WriteThatAFullReplicaRefusedAffectsOnlyItsBlock` |
| `full_standby_blocks_reads` | `SettlementTest.AcknowledgedWriteAboveARefusedOneStaysReadableOnAFullStandby` |
| `full_standby_hides_last_write` | `SettlementTest.FullStandbyAcceptsTheRewriteOfTheLastWrite` |
| `gateway_restart_ends_delete_guard` | `TransmissionTest.ShutdownReportsNoDetachment` |
| `gateway_revoke_misses_newer_credential` | `test_revocation_covers_a_credential_that_only_silent_servers_know` |
| `gateway_starvation` | `Takeover.CompetingGatewaysAreServedInTurn` |
| `gateway_subtable_ignored` | `test_config_error_names_its_line` |
| `gateways_livelock_in_settlement` | `SettlementTest.GatewaysDoNotDeposeEachOtherThroughoutALongSettlement` |
| `grants_exceed_lowered_iops` | `LedgerTest.RestartWithFewerIopsReducesTheGrants` |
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
| `http_trailer_aborts_gateway` | `HttpServer.RefusesOversizedTrailer` |
| `hung_disk_not_reported` | `DiskCondition.StalledDiskIsListedAndCanBeRetiredWhileItsServerRuns` |
| `idle_thread_join_address` | `test_every_thread_works_after_the_join_server_has_died` |
| `index_full_with_few_volumes` | `SmallObjectTest.FullDeviceAcceptsOverwrites` |
| `inherited_p99_miss_ends_early` | `Degradation.FewLateRequestsProlongAnInheritedMiss` |
| `intermittent_reads_lose_drained_data` | `StoreReadErrorTest.FailuresThatAlternateWithSuccessfulReadsAreNoDataLoss` |
| `interrupted_rewrite_blocks_read_only_block` | `ReadOnlyResumption.InterruptedRewriteLeavesItsBlockReadable` |
| `isolated_voter_serves_stale_layout` | `IsolatedVoters.DoNotServeALayoutFromBeforeAConfirmedChange` |
| `killed_tls_client_late_write` | `SecondConnection.ReadsNoLateWriteOfOneThatClosedBeforeItStarted` |
| `late_write_after_disconnect` | `ClosedConnectionTest.PauseOfWaitingConnectionCountsTowardItsGracePeriod` |
| `latency_alert_fires_for_large_requests` | `TrafficMeter.P99IsPerIoUnitAndHistogramIsPerRequest` |
| `maintenance_dry_run_accepts_invalid_duration` | `test_dry_run_of_a_maintenance_validates_the_duration` |
| `manager_without_quorum_hides_remedy` | `ThreeServers.ManagerThatCannotCommitStepsDownAndTheStatusAdvisesAConfirmation` |
| `measured_profile_lost_in_power_loss` | `ReplaceFile.SyncsTheDirectoryAfterTheRename` |
| `mtu_black_hole` | `MtuBlackHole.ServerPortLeavesThePoolHealthy` |
| `namesake_discards_last_intact_copy` | `LostBlock.StatusNamesASilentReplicaWhoseNameAnotherServerHas` |
| `namesake_ends_delete_guard` | `ThreeCopies.NamesakesOfASilentMajorityPermitNoUnforcedDeletion` |
| `namesake_ends_pool_delete_guard` | `ThreeCopies.NamesakesOfAllReplicasPermitNoUnforcedPoolDeletion` |
| `one_copy_neighbor_delays_other_pools` | `StoreCorruptionTest.ConfirmationOfAnOnlyCopyDelaysNoOtherObject` |
| `one_copy_pool_misses_iops` | `StoreCorruptionTest.OnlyCopiesUnderLoadNeedNoEmptyCommitAndSurviveDamage` |
| `paused_reader_slows_large_writes` | `TransmissionTest.UnreadRepliesDoNotSlowTheSplitWriteOfAnotherConnection` |
| `paused_tls_client_degrades_pool` | `GatewayReports.WaitForTheClientsHostMissesNoWindow` |
| `paused_tls_client_disconnected` | `PausedClientTest.ZeroWindowOutlastsTheSendTimeout` |
| `pools_fill_metadata` | `MetadataSpace.RepairsEveryAcceptedPool` |
| `power_loss_with_absent_rack` | `GroupHostTest.RecoversFromPowerLossWithTwoDeadVotersAndOneOldDisk` |
| `queued_writes_exceed_memory_limit` | `TransmissionTest.SmallPayloadKeepsNoReceiveBufferAlive` |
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
| `reading_gateway_closes_writer` | `DeposedWriter.SendsItsWriteAgainUnlessTheOtherGatewayHasWrittenTheBlock` |
| `reads_wait_behind_blocked_writes` | `RequestQueue.WritesWithoutAQuorumDelayNoReadAndFailTogether` |
| `reads_wait_behind_expiring_writes` | `TransmissionTest.FailingSplitWritesDelayNoRead` |
| `reads_wait_behind_split_writes` | `TransmissionTest.BlockedSplitWritesDelayTheReadsBetweenThemOnlyOnce` |
| `reads_wait_behind_stalled_writes` | `RequestQueue.WritesToAStalledDiskDelayNoReadAndFailTogether` |
| `rebooted_member_never_resumes` | `TwoCopies.RebootedReplicaResumesWithoutAnyRequest` |
| `reconnect_order` | `ClosedConnectionTest.ConnectionWaitsForOneThatIsItselfWaiting` |
| `recoverable_block_reported_lost` | `LostBlock.StatusNamesASilentReplicaWhoseNameAnotherServerHas` |
| `remove_clone_removes_original` | `RemovalGuard.RefusesTheNameOfAStoppedClone` |
| `remove_ignores_gossip_liveness` | `RemovalGuard.RefusesAServerThatOnlyTheCallerCannotReach` |
| `renamed_rack_reports_down_server` | `MembershipTest.RenamedRackLeavesNoDownServer` |
| `replan_strands_raised_iops` | `RaisedIops.AboveThoseOfOneServerAreMetOnceServersArrive` |
| `restart_during_disk_replacement` | `ShardRecovery.RepairResumesOnTheDestinationOfItsCancelledMove` |
| `restart_during_rack_outage` | `test_io_continues_through_a_rack_loss_and_a_restart` |
| `restart_forgets_recoverable_blocks` | `LostBlocks.OneThatStaysLostDoesNotStopTheSalvageAfterARestart` |
| `retained_versions_stall_repair` | `AbortedWrite.HandoversUnderASealDoNotAccumulateRetainedVersions` |
| `retried_pool_set_applies_twice` | `LateRequest.TargetChangeTakesEffectOnce` |
| `returned_rack_lacks_voters` | `GroupHostTest.RegainsTheSixthVoterAsSoonAsItsRackReturns` |
| `returning_server_lacks_seal_space` | `MetadataSpace.ReplicaWithoutSpaceForItsSealsMoves` |
| `revocation_ignored_after_partition` | `PoolCredential.CatalogWithEmptyCacheDetectsRevocationWithoutTheManager` |
| `revoke_reports_missing_credential` | `RepeatedRevocation.SucceedsAcrossAManagerRestart` |
| `revoked_credential_keeps_new_connection` | `PoolCredential.CatalogWithEmptyCacheDetectsRevocationWithoutTheManager` |
| `revoked_gateway_keeps_http_links` | `test_revocation_cuts_off_the_http_api_and_refusals_are_audited` |
| `rotation_invalidates_gateway_token_early` | `test_token_of_a_replaced_credential_is_valid_until_the_rotation_ends` |
| `rotation_strands_paused_server` | `test_paused_processes_load_the_secret_after_missing_every_step` |
| `seals_block_repair` | `MetadataSpace.SealsLeaveRoomForOtherPoolsAndRepairs` |
| `seals_fill_metadata` | `KnownIssue.SealsThatDoNotFitFailReadsUntilTheMemberReturns` |
| `second_failed_write_returns` | `VersionMerge.WriteWithoutAQuorumBetweenTwoVoidVersionsSelectsNeither` |
| `server_pause_closes_writer` | `PartlyStoredWrite.SucceedsAfterTheSettlementOfAReaderThatReachesEveryMember` |
| `short_read_outages_lose_drained_data` | `StoreReadErrorTest.OutageOfTheWholeDeviceStopsTheStoreAfterAMinuteAndIsNeverDataLoss` |
| `sigterm_drops_large_request` | `TransmissionTest.ShutdownCompletesSplitRequest` |
| `sigterm_reset_discards_replies` | `ClosedConnectionTest.ShutdownKeepsTheSocketUntilItsRepliesAreDelivered` |
| `silent_standby_grows_seals` | `SilentStandby.CausesNoFurtherConfigsOnceItIsDown` |
| `silent_tls_client_closed_in_restart` | `SilentClient.SentWriteIsAbortedOnlyIfAnotherConnectionWaitsForItsBlock` |
| `slo_ignores_abandoned_requests` | `GatewayReports.AbandonedRequestMissesEachWindowInWhichItWaited` |
| `slo_ignores_failed_block_status` | `GatewayReports.FailedBlockStatusCountsAsAnError` |
| `slow_bad_sector_blocks_drain` | `StoreReadErrorTest.SlowErrorsAreRetriedOnceForAllRequests` |
| `slow_disk_backlog_fails_requests` | `DiskBacklog.WriteDoesNotTimeOutWhileAcknowledgedOnesComplete` |
| `slow_gateway_link_closes_connection` | `PartlyStoredWrite.SucceedsAfterTheSettlementOfAReaderThatReachesEveryMember` |
| `slow_link_amplifies_writes` | `Saturation.FailsNoRequest` |
| `small_server_blocks_volumes` | `MetadataSpace.PoolLeavesAFullServerForANewVolume` |
| `snapshot_too_large_for_new_voter` | `MetadataSpace.NewVoterStoresACompactSnapshot` |
| `stale_block_after_crash` | `StoreLostWriteTest.RecoveryDropsAWriteWhoseAddressHasOtherDataWithTheSameCrc` |
| `stale_directory_in_election` | `LaggingVoters.DoNotAnswerDuringAnElection` |
| `stale_seal_aborts_read_value` | `AbortedWrite.SealOfAMinorityDoesNotAbortAValueThatIsReadLater` |
| `stalled_disk_and_slow_link_block_reads` | `SaturationWithLongQueue.FailsNoReadBesideAStalledDisk` |
| `stalled_disk_blocks_reads` | `SettlementTest.WaitsForAStalledDiskOnlyOnce` |
| `stalled_disk_hangs_writes_past_timeout` | `SaturationWithoutQuorum.DoesNotHideAStalledDisk` |
| `stalled_writes_time_out_per_volume` | `RequestQueue.WritesOfSeveralVolumesToAStalledDiskFailTogether` |
| `standby_data_deadlocks_repair` | `ConcurrentBackfills.EndAlthoughStandbysUseTheirSpace` |
| `standby_data_takes_granted_space` | `StandbyData.IsNotSoldToANewPool` |
| `takeover_timeout_per_shard` | `Takeover.WaitsForAPausedGatewayOnlyOnceForAllItsSessions` |
| `tenant_signature_refuses_disk` | `test_signature_in_tenant_data_does_not_block_a_superblock_repair` |
| `tls12_large_write_closes_connection` | `ClosedConnectionTest.LargeWriteNeedsOneProofForAllOfItsShards` |
| `tls12_overwrite_closes_connection` | `RequestQueue.AcquiredRangeHasNoConflictWithEarlierWriters` |
| `tls12_write_closes_after_outage` | `RequestQueue.RangeIsAcquiredAgainAfterAnOutage` |
| `tls12_write_closes_beside_disjoint_writer` | `RecentWriters.FindsNoConflictBetweenSeparateRegions` |
| `tls_cold_start` | `TlsTest.KeyLookupDoesNotCountTowardTheHandshakeTimeout` |
| `tls_disc_write_dropped` | `ClosedConnectionTest.LaterConnectionWithoutAConflictCancelsNoWriteBeforeDisconnectRequest` |
| `tls_limit_counts_unix_connections` | `TlsTest.UnixConnectionsDoNotCountTowardTheLimit` |
| `tls_write_starves_beside_reader` | `ClosedConnectionTest.ReadsWaitWhileTheirRepliesDelayAProof` |
| `toml_float_changes_rack_name` | `test_config_error_names_its_line` |
| `trim_of_unwritten_range` | `DataPath.SmallZeroingOfUnwrittenBlocksStoresNothingAfterOneOfWrittenBlocks` |
| `trims_run_serially` | `RequestQueue.SmallZeroingsProbeConcurrently` |
| `two_copies_in_one_rack_after_relabel` | `ChangedRackWithoutSpareRack.PoolRefusesWritesAndIsDegradedUntilARackArrives` |
| `unacknowledged_trims_delay_recovery` | `SparseTrim.DelaysNoRepairWhileItIsUnsettled` |
| `unaligned_overwrite_of_lost_block` | `Corruption.UnalignedWriteReplacesALostBlock` |
| `unconfirmed_deletion_fails_volume_list` | `UnconfirmedPoolDeletion.LeavesNoVolumesToList` |
| `unsettled_trim_blocks_shard` | `SettlementTest.LongTrimOnOneMemberIsSettledWithoutReadingItsBlocks` |
| `volume_exceeds_shard_grant` | `FragmentedPool.IsFilledByANewVolumeOnSoldOutServers` |
| `volume_show_omits_idle_gateway` | `DeleteGuard.NewManagerListsAllAttachmentsOrNone` |
| `volumes_fill_metadata` | `MetadataSpace.RefusesVolumesThatDoNotFit` |
| `waiting_connection_loses_disc_write` | `ClosedConnectionTest.ProgressOfAnEarlierConnectionExtendsTheGracePeriod` |
