# Bugs

One entry per bug: its finder, symptom, cause, fix and test. The [README](../README.md#known-issues) lists the open ones, and
[fix-costs.md](fix-costs.md) has what the fixes cost in speed.

- [An abandoned DELETE destroys a later volume](bug-abandoned-delete-destroys-new-volume.md)
- [A cancelled HTTP change has no audit line](bug-abandoned-http-change-not-audited.md)
- [Cancelled HTTP changes use up the connection limit](bug-abandoned-http-changes-block-api.md)
- [An abandoned trim stopped its shard for 32 s](bug-abandoned-trim-blocks-shard.md)
- [An aborted trim of a sparse volume blocked its shard's repair](bug-aborted-trim-blocks-repair.md)
- [An aborted write counted toward the majority of a lower version](bug-aborted-write-counts-toward-majority.md)
- [The list of aborted writes could exceed the space for seals](bug-aborted-writes-exceed-seal-space.md)
- [Repeated attachments starved a TLS client's writes](bug-attachments-starve-tls-write.md)
- [The audit log omits refusals and gateway credentials](bug-audit-log-omissions.md)
- [The audit log omits requests that get 413 or 431](bug-audit-log-omits-oversized-request.md)
- [A grant that is awarded again gets no config, and its move never ends](bug-awarded-grant-gets-no-config.md)
- [A path that drops large packets made a readable pool unavailable](bug-black-hole-reported-as-outage.md)
- [Block status requests exceeded the memory limit](bug-block-status-exceeds-memory-limit.md)
- [Block status requests stalled other pools](bug-block-status-stalls-other-pools.md)
- [A blocked drain gave up its rack's votes](bug-blocked-rack-drain-drops-voters.md)
- [A cancelled maintenance window refused the next one](bug-cancelled-maintenance-refuses-next.md)
- [A volume that is created during a move overfills the old server](bug-cancelled-move-overfills-server.md)
- [A cancelled write stayed on a majority without a synchronization](bug-cancelled-write-requests-no-sync.md)
- [The simulator excused more than was proven](bug-checker-exemptions-without-proof.md)
- [Two checks misjudged blocks without a reachable copy](bug-checker-misjudges-lost-blocks.md)
- [A clone and its original were in disjoint majorities](bug-cloned-disk-stale-read.md)
- [A closed connection overwrote a write of an open one](bug-closed-connection-overtakes-open-one.md)
- [A completed `pool delete` reported a lost quorum](bug-completed-pool-delete-reports-failure.md)
- [A pool was refused because a concurrent creation took its planned room](bug-concurrent-creation-refuses-feasible-pool.md)
- [Two concurrent maintenance commands are both admitted](bug-concurrent-maintenance-both-admitted.md)
- [The history of a config overflows (partly open)](bug-config-history-overflows.md)
- [A restart just after a new config left a member without one](bug-config-stored-late.md)
- [An earlier confirmation vouched for an old disk](bug-confirmation-trusts-old-disk.md)
- [A confirmed server needed a link to a peer](bug-confirmed-server-needs-peer-link.md)
- [A lower copy count kept only the corrupt copy](bug-copy-reduction-keeps-corrupt-copy.md)
- [A lower copy count kept the replica in maintenance](bug-copy-reduction-keeps-maintained-replica.md)
- [Writes kept failing after a replica had returned to its rack](bug-corrected-rack-blocks-writes.md)
- [A corrected `--rack` left moves that never ended](bug-corrected-rack-deadlocks-move.md)
- [One corrupt block keeps a rebooted replica from recovering (open)](bug-corrupt-block-prevents-recovery.md)
- [One corrupt block in the tail stopped its shard](bug-corrupt-last-write-blocks-shard.md)
- [`pool create` fails when a rack has just become silent](bug-creation-fails-in-rack-outage.md)
- [Damage to an only copy and to its confirmation rolls it back (open)](bug-damaged-confirmation-rolls-back.md)
- [Damage to the last commit passes for a torn write](bug-damaged-last-commit-rolls-back.md)
- [Unreadable events dim the whole dashboard](bug-dashboard-event-error.md)
- [The dashboard omits maintenance windows](bug-dashboard-hidden-maintenance.md)
- [A very long token removes the sign-in form](bug-dashboard-long-token.md)
- [The dashboard keeps a healthy summary without a status](bug-dashboard-stale-summary.md)
- [The title of a hidden dashboard stays healthy](bug-dashboard-stale-title.md)
- [An unreachable pool shows 0 B and idle](bug-dashboard-unknown-values.md)
- [The delete guard forgets attachments](bug-delete-guard-after-manager-change.md)
- [The delete guard missed a client after a restart of all voters](bug-delete-guard-after-restart-of-all-voters.md)
- [The delete guard expires while a gateway is cut off (open)](bug-delete-guard-expires.md)
- [The delete guard misses an attachment just after a partition](bug-delete-guard-misses-attachment-after-partition.md)
- [The delete guard misses a new attachment](bug-delete-guard-misses-new-attachment.md)
- [A volume in use through a gateway of 0.3.0 was deleted without `--force`](bug-delete-guard-misses-old-gateway.md)
- [The delete guard forgets a gateway that serves behind a partition](bug-delete-guard-misses-partitioned-gateway.md)
- [The key of a deleted pool opened a later pool of its name](bug-deleted-pool-key-opens-new-pool.md)
- [A member keeps a deleted pool's grant after a loss of the directory](bug-deleted-pool-leaks-after-directory-loss.md)
- [A deleted pool was listed after a loss of the directory](bug-deleted-pool-listed-after-directory-loss.md)
- [A deleted pool returns with a long-absent server](bug-deleted-pool-returns.md)
- [A deleted pool is created again after a loss of the directory](bug-deleted-pool-revives-after-directory-loss.md)
- [A gateway drops the present pool for a deleted one](bug-deleted-pool-serves-attachment.md)
- [A slow reader lost its replies after DISC](bug-disc-cuts-off-slow-reader.md)
- [The original of a resumed disk copy rolled back acknowledged writes](bug-disk-copy-at-same-address.md)
- [A disk copy on other storage passed for a reboot](bug-disk-copy-behind-partition.md)
- [A disk copy that took its address on another host lost writes](bug-disk-copy-on-renamed-host.md)
- [A TLS client with a round trip over 1 s starves beside a second gateway](bug-distant-tls-client-starves.md)
- [A namesake hides a server that is down](bug-down-server-hidden-by-namesake.md)
- [A drain that lacked a third voter named no cause](bug-drain-blocked-by-voters-names-nothing.md)
- [A drain discarded a sector that recovered later](bug-drain-discards-recovering-sector.md)
- [A drain during a rack outage ended a group's quorum](bug-drain-in-rack-outage-loses-quorum.md)
- [A drain moves replicas to servers in maintenance](bug-drain-moves-data-into-maintenance.md)
- [Late mounts ended a group's quorum](bug-empty-mounts-end-voter-quorum.md)
- [Empty standbys filled the block index](bug-empty-standbys-fill-index.md)
- [A pool was created with a single voter](bug-empty-view-creates-sole-voter.md)
- [An expired maintenance window returns](bug-expired-maintenance-returns-after-restart.md)
- [A failed growth of a local fleet is saved](bug-failed-cluster-up-keeps-flags.md)
- [A failed, interrupted or cancelled maintenance leaves its window](bug-failed-maintenance-leaves-window.md)
- [Failed starts erased the evidence of an intact disk](bug-failed-starts-defeat-confirmation.md)
- [A restart trusted cached writes that had never reached the disk](bug-failed-sync-trusted-after-restart.md)
- [A group of three racks shrank to five voters during a power loss](bug-failed-voter-dropped.md)
- [A failed write hid a block, or took effect late](bug-failed-write-hides-block.md)
- [A failed write hides its block in a long tail, or beside a full replica (open)](bug-failed-write-in-long-tail.md)
- [Failed writes returned after a cancelled reduction of the copy count](bug-failed-write-returns-after-cancelled-reduction.md)
- [A failed write replaced an acknowledged one after restarts](bug-failed-write-returns-after-restart.md)
- [A failed write returned although an absent member had the previous contents](bug-failed-write-returns-with-two-copies.md)
- [A source with read errors slowed a drain twentyfold](bug-failing-source-blocks-repair.md)
- [A fence waited for a congested link that no majority needed](bug-fence-waits-for-unneeded-slow-link.md)
- [A disk on new storage needs `server confirm` twice (open)](bug-first-confirmation-ends-no-wait.md)
- [A gateway's search of a large fleet outlasts its requests](bug-fleet-search-too-slow.md)
- [A server overwrote foreign data on a device that once had a store](bug-foreign-data-over-old-store.md)
- [Former replicas vouched for an outdated layout](bug-former-majority-serves-stale-layout.md)
- [A full metadata map hid a rollback](bug-full-metadata-hides-rollback.md)
- [A server without metadata space rejects repairs (open)](bug-full-metadata-rejects-repair.md)
- [One refused write made a shard with a full replica unreadable](bug-full-replica-blocks-reads.md)
- [A deferred block failed reads although a majority was reachable](bug-full-replicas-hide-deferred-block.md)
- [A full standby made a two-copy shard unreadable](bug-full-standby-blocks-reads.md)
- [A full standby made a volume's last acknowledged write unreadable](bug-full-standby-hides-last-write.md)
- [Writes wait for a repair once the standbys are full (open)](bug-full-standbys-block-writes.md)
- [A pool whose volumes fill it cannot reach much higher IOPS (open)](bug-full-volume-blocks-raised-iops.md)
- [A gateway can forge a shard config](bug-gateway-forges-shard-config.md)
- [A running gateway never used a shard that a rebuild had created anew](bug-gateway-ignores-recreated-shard.md)
- [A gateway's restart ends the delete guard of an idle client](bug-gateway-restart-ends-delete-guard.md)
- [A revocation misses a credential that only silent servers know](bug-gateway-revoke-misses-newer-credential.md)
- [A subtable of [gateway] is ignored](bug-gateway-subtable-ignored.md)
- [Two gateways deposed each other without end](bug-gateways-livelock-in-settlement.md)
- [A grant shrank and grew again without end](bug-grant-shrinks-and-grows-forever.md)
- [A flood of handshakes kept clients from attaching](bug-handshake-flood-blocks-attachments.md)
- [A gateway stops attaching after its first servers are retired](bug-handshake-thread-after-turnover.md)
- [Headroom counts drained servers](bug-headroom-counts-unusable-capacity.md)
- [Headroom ignores metadata space](bug-headroom-ignores-metadata-space.md)
- [Headroom is reported with racks that are too unequal](bug-headroom-with-unequal-racks.md)
- [A pool is healthy while a replica is in a crash loop](bug-healthy-during-crash-loop.md)
- [A pool was healthy while every large write failed](bug-healthy-while-large-requests-fail.md)
- [A pool stayed healthy while every request failed](bug-healthy-while-requests-fail.md)
- [A pool is healthy with a copy on a move's stopped destination](bug-healthy-with-write-on-dead-destination.md)
- [A pool stayed healthy with a copy on a dead standby](bug-healthy-with-write-on-dead-standby.md)
- [A pool with an unreadable block was only degraded](bug-hidden-block-reported-as-degraded.md)
- [The HTTP API needs one of the original join addresses](bug-http-api-needs-original-join-address.md)
- [HTTP clients were not warned of a change that too few racks have stored](bug-http-change-lacks-warning.md)
- [The HTTP header limit applies per segment](bug-http-header-limit-not-cumulative.md)
- [`PUT /api/v1/cluster` needs the first join server](bug-http-init-needs-original-join-address.md)
- [One HTTP request aborts the gateway](bug-http-trailer-aborts-gateway.md)
- [An unused gateway thread knows only the join addresses](bug-idle-thread-join-address.md)
- [The block index filled at half of the sold capacity](bug-index-full-with-few-volumes.md)
- [A pool was healthy after a change of manager while each request was late](bug-inherited-p99-miss-ends-early.md)
- [`cluster init` counts a silent server twice](bug-init-counts-silent-server-twice.md)
- [`cluster init` refuses a healthy fleet whose join lists use host names and differ by rack](bug-init-refuses-per-rack-join-names.md)
- [Intermittent read errors made a drain replace intact blocks with lost block markers](bug-intermittent-reads-lose-drained-data.md)
- [An interrupted extension shortened a maintenance window on servers of 0.4.0](bug-interrupted-extension-shortens-maintenance.md)
- [A client got the earlier size from a voter that had just been cut off](bug-isolated-voter-serves-stale-layout.md)
- [A killed TLS client's write took effect after later reads](bug-killed-tls-client-late-write.md)
- [The writes of a killed TLS client went on and replaced acknowledged ones](bug-killed-tls-client-stale-write.md)
- [A large rack hides a removed server from a rebuild (open)](bug-large-rack-hides-removed-server.md)
- [The 10 s after NBD_CMD_DISC restarted when a waiting connection began](bug-late-write-after-disconnect.md)
- [The latency alert fired for large requests](bug-latency-alert-fires-for-large-requests.md)
- [A failed long trim zeroed its blocks in read-only mode](bug-long-trim-in-read-only-mode.md)
- [Failing reads turned an unavailable pool into a degraded one](bug-lost-block-reported-as-degraded.md)
- [A repair waited indefinitely for a removed server](bug-lost-last-write-blocks-repair.md)
- [A gateway keeps a volume map that a rebuild has lost](bug-lost-resize-splits-volume-map.md)
- [A seal that only a gateway remembered aborted a value that was read](bug-lost-seal-aborts-read-value.md)
- [Seeds of `lost_voters` never converge](bug-lost-voters-never-converge.md)
- [A dry run accepts an invalid maintenance duration](bug-maintenance-dry-run-accepts-invalid-duration.md)
- [Maintenance is admitted although writes will fail](bug-maintenance-ignores-standby-space.md)
- [`server maintenance` vouches for every pool while the directory lacks one](bug-maintenance-misses-unregistered-pool.md)
- [A manager without a quorum advised `server remove`](bug-manager-without-quorum-hides-remedy.md)
- [A power loss soon after the first start lost the measured disk figures](bug-measured-profile-lost-in-power-loss.md)
- [A server with a measured disk never attracts a replica](bug-measured-server-attracts-nothing.md)
- [A move ended on two racks and released the copy in a third](bug-move-ends-on-shared-rack.md)
- [A move starts to a server that has changed its rack](bug-move-to-relabeled-destination.md)
- [A move waited for an absent member beyond 256 lost blocks](bug-move-waits-for-lost-blocks.md)
- [`moved_bytes` omitted what a replaced destination had copied](bug-moved-bytes-omit-replaced-destination.md)
- [Disks that moved and moved back were declared old](bug-moved-disk-declared-old.md)
- [A namesake makes a stopped server count as gone](bug-namesake-discards-last-intact-copy.md)
- [Namesakes on other hosts ended the guard against deletions](bug-namesake-ends-delete-guard.md)
- [A namesake let one old disk fork a group](bug-namesake-forks-group.md)
- [A new server passed for the replaced disk of its stopped namesake](bug-namesake-on-another-host.md)
- [A namesake let a failed write take effect](bug-namesake-revives-failed-write.md)
- [Servers that changed their addresses in turn lost each other](bug-new-address-saved-late.md)
- [A reboot at a new address waits for a manager (open)](bug-new-address-without-manager.md)
- [A new directory revives a deleted pool (narrowed)](bug-new-directory-forgets-deletion.md)
- [A new manager deletes a volume that was attached during a partition](bug-new-manager-deletes-volume-attached-in-partition.md)
- [A new pool takes the name of an existing one after a loss of the directory](bug-new-pool-takes-name-after-directory-loss.md)
- [A server that joins through an empty server attracts nothing](bug-new-server-attracts-nothing.md)
- [An old disk counted as intact after its copy had resumed](bug-old-disk-after-resumption.md)
- [A founder whose disk is known to be old leads beside an empty server](bug-old-founder-leads-beside-empty-server.md)
- [A gateway of 0.3.0 acknowledges writes on too few copies](bug-old-gateway-acknowledges-two-copies.md)
- [An old gateway read from the original of a disk within its epoch](bug-old-gateway-epoch-admits-original-disk.md)
- [A gateway of 0.4.0 or 0.3.0 needs a link between the replicas after a confirmation (open)](bug-old-gateway-needs-peer-link.md)
- [A gateway of 0.4.0 or 0.3.0 read from the original of a copied disk](bug-old-gateway-reads-original-disk.md)
- [The seal of an old gateway hides a block (open)](bug-old-gateway-seal-hides-block.md)
- [An old gateway writes to a disk copy of which no peer knows (open)](bug-old-gateway-writes-to-unannounced-copy.md)
- [A manager of version 0.3.0 deletes an attached volume](bug-old-manager-deletes-attached-volume.md)
- [A manager of version 0.3.0 released the last intact copy of a block](bug-old-manager-discards-last-intact-copy.md)
- [A backup of a confirmed voter forked its group](bug-old-voter-forks-group.md)
- [A pool with one copy doubled the write latency of other pools](bug-one-copy-neighbor-delays-other-pools.md)
- [A pool with one copy missed the IOPS that it was granted](bug-one-copy-pool-misses-iops.md)
- [A disk counts as a clone after its copy has run on its host (open)](bug-original-disk-inherits-copy-identity.md)
- [An outdated directory entry made a rebuild report a loss](bug-outdated-directory-reports-loss.md)
- [A rebuild served earlier data if exactly half of an outdated roster was removed](bug-outdated-roster-with-half-removed.md)
- [The overcommit check excused a restart with less index memory](bug-overcommit-check-exemptions.md)
- [An overlapping start hid an old disk](bug-overlapping-start-hides-old-disk.md)
- [After a partition, a gateway stored its queued writes over acknowledged ones](bug-partitioned-gateway-stale-write.md)
- [Two `cluster init` commands create two clusters after a partition during the start](bug-partitioned-inits-create-two-clusters.md)
- [A resumed gateway replayed the writes of a closed TLS connection](bug-paused-gateway-stale-write.md)
- [A paused client slows the large requests of its pool's other connections](bug-paused-reader-slows-large-writes.md)
- [A paused survivor served overwritten data](bug-paused-survivor-serves-overwritten-data.md)
- [A TLS client that read late degraded its pool](bug-paused-tls-client-degrades-pool.md)
- [A paused TLS client was disconnected](bug-paused-tls-client-disconnected.md)
- [A peer without an epoch record blocked a resumption (fixed for new grants)](bug-peer-without-epoch-record.md)
- [A pending `pool accept-loss` discarded later writes](bug-pending-loss-discards-later-writes.md)
- [`pool delete` takes a rejecting firewall for stopped replicas](bug-pool-delete-takes-rejecting-firewall-for-stop.md)
- [Without a directory, `pool show` gave an incomplete remedy and a target of 0](bug-pool-show-misleads-without-directory.md)
- [With many small pools, one failure filled the metadata maps](bug-pools-fill-metadata.md)
- [A failed write above a corrupt block released its only intact copy](bug-prior-version-marked-lost.md)
- [Waiting small writes exceeded the memory limit](bug-queued-writes-exceed-memory-limit.md)
- [A change of rack hides lost writes from a rebuild (open)](bug-rack-change-hides-lost-writes.md)
- [A rack's drain skips a silent namesake](bug-rack-drain-skips-namesake.md)
- [A rack's drain skips a silent server](bug-rack-drain-skips-silent-server.md)
- [One crash during a move blocked writes and the repair for good](bug-rack-loss-deadlocks-move.md)
- [A clean stop of the manager's rack starts repairs after 5 s](bug-rack-restart-moves-within-grace.md)
- [A shortage of racks counted drained servers as unreachable](bug-rack-shortage-omits-drains.md)
- [A raised capacity that did not fit released most of the IOPS](bug-raised-capacity-releases-iops.md)
- [A capacity raise waited for IOPS that the pool itself held](bug-raised-capacity-waits-for-own-iops.md)
- [A capacity raise with a lower p99 still waited for free IOPS](bug-raised-capacity-with-lower-p99-stays-unmet.md)
- [A raised copy count that does not fit releases IOPS](bug-raised-copies-release-iops.md)
- [Raising only the IOPS in a full cluster degraded the pool for good](bug-raised-iops-deadlocks-grants.md)
- [After a raise of the p99, the status claims latencies that never occurred](bug-raised-p99-reports-false-latency.md)
- [A raised target that does not fit releases capacity](bug-raised-target-releases-grants.md)
- [A read failed although each block had two intact copies](bug-read-fails-with-intact-copies.md)
- [Reads failed in read-only mode](bug-read-only-mode-fails-reads.md)
- [A pool that served reads was reported unavailable](bug-read-only-pool-reported-unavailable.md)
- [A gateway kept its read-only route, and an acknowledged write was lost](bug-read-only-route-loses-acknowledged-write.md)
- [A value that was read disappears after the removal of its holders](bug-read-value-disappears-after-removal.md)
- [A gateway that only read closed the writer's connection](bug-reading-gateway-closes-writer.md)
- [Writes without a quorum stalled reads](bug-reads-wait-behind-blocked-writes.md)
- [Reads waited behind large writes once the first ones had timed out](bug-reads-wait-behind-expiring-writes.md)
- [Reads waited 2 s for each large write that had no quorum](bug-reads-wait-behind-split-writes.md)
- [Writes to a stalled disk delayed reads](bug-reads-wait-behind-stalled-writes.md)
- [A reboot without a manager ended the reads of a gateway of 0.3.0](bug-reboot-blocks-old-gateway-reads.md)
- [A rebooted member never resumed while requests succeeded without it](bug-rebooted-member-never-resumes.md)
- [Rebooted replicas do not resume during a move (impossible)](bug-rebooted-replicas-wait-in-move.md)
- [Two of four replicas were not repaired after a reboot](bug-rebooted-standby-blocks-repair.md)
- [A rebooted voter trusts a leader without a quorum](bug-rebooted-voter-trusts-leader-without-quorum.md)
- [A survivor served earlier data after a repair onto a rack that it never saw in the pool](bug-rebuild-ignores-removed-spare-rack.md)
- [A rebuild loses confirmed changes](bug-rebuild-loses-confirmed-changes.md)
- [A rebuilt group places a lost shard anew](bug-rebuild-places-lost-shard-anew.md)
- [A group's rebuild releases capacity under an unmet target](bug-rebuild-releases-held-capacity.md)
- [A rebuilt group trusts an outdated replica](bug-rebuild-trusts-outdated-replica.md)
- [A rebuilt group waited for a disk that the pool had already replaced](bug-rebuild-waits-for-replaced-disk.md)
- [A rebuild waits for a server that was removed by name (open)](bug-rebuild-waits-for-second-identity.md)
- [A rebuilt directory forgot a deletion](bug-rebuilt-directory-forgets-deletion.md)
- [Reconnections overtook each other](bug-reconnect-order.md)
- [The status advises an overwrite of a recoverable block](bug-recoverable-block-reported-lost.md)
- [A server that once had an old disk could not rebuild a group](bug-recovered-old-disk-blocks-rebuild.md)
- [A rebuild waited for the earlier disk of a removed server](bug-removal-misses-replaced-disk.md)
- [`server remove` asks only the first join address](bug-remove-asks-only-first-join-address.md)
- [`server remove NAME` removes a restarting namesake](bug-remove-by-shared-name-hits-namesake.md)
- [Removing a clone's name removes the original](bug-remove-clone-removes-original.md)
- [Removing a drained clone removes the original](bug-remove-drained-clone-removes-original.md)
- [A running server is removed if only the caller cannot reach it](bug-remove-ignores-gossip-liveness.md)
- [`server remove` misses a server that only a pool knows](bug-remove-misses-server-without-directory.md)
- [A timeout counts as proof that a server is gone](bug-remove-takes-timeout-for-silence.md)
- [One wrong view defeats the removal guard](bug-remove-trusts-one-isolated-server.md)
- [The status advises a removal that has been done](bug-removed-pool-advises-removal.md)
- [Removed servers that returned were no source after a restart, or with a majority of the voters](bug-removed-server-is-no-source.md)
- [Writes to servers that were removed while they ran are lost](bug-removed-server-still-serves.md)
- [A renamed rack leaves a server that is down for ever](bug-renamed-rack-reports-down-server.md)
- [A repair from removed servers showed as 100% copied](bug-repair-from-removed-servers-shows-complete.md)
- [Another owner's fence admitted the original of a copied disk](bug-repeated-epoch-admits-original-disk.md)
- [A replaced disk hides lost writes from a rebuild (open)](bug-replaced-disk-hides-lost-writes.md)
- [IOPS that were raised in a full cluster were never met](bug-replan-strands-raised-iops.md)
- [After a restart, one lost block stopped the salvage of others](bug-restart-forgets-recoverable-blocks.md)
- [A server cannot restart once the names of its join hosts are deleted](bug-restart-needs-retired-join-names.md)
- [Removed servers served overwritten data after a restart](bug-restarted-removed-servers-serve-old-data.md)
- [A backup from before a move within the host counts as a clone (open)](bug-restore-after-move-changes-identity.md)
- [Retained IOPS blocked a capacity raise that fitted](bug-retained-iops-block-raised-capacity.md)
- [Retained versions of committed writes stalled a repair](bug-retained-versions-stall-repair.md)
- [One change of a target is applied twice](bug-retried-pool-set-applies-twice.md)
- [A group kept five voters for 30 s after a rack had returned](bug-returned-rack-lacks-voters.md)
- [A returning server had no space for its seals, and never caught up](bug-returning-server-lacks-seal-space.md)
- [A revocation was ignored after a long partition](bug-revocation-ignored-after-partition.md)
- [`gateway revoke` keeps failing after the last gateway of 0.3.0 has stopped](bug-revoke-fails-after-old-gateway-stops.md)
- [`gateway revoke` misses an idle gateway of 0.3.0 beside a newer one (narrowed)](bug-revoke-misses-idle-old-gateway-beside-new-one.md)
- [`gateway revoke` missed an idle gateway of 0.3.0](bug-revoke-misses-idle-old-gateway.md)
- [`gateway revoke` missed a gateway of 0.3.0 beside an idle newer one](bug-revoke-misses-old-gateway-beside-idle-one.md)
- [`gateway revoke` reports success, and a gateway of 0.3.0 keeps writing](bug-revoke-misses-old-gateway.md)
- [`credential revoke` revoked a key and reported that it did not exist](bug-revoke-reports-missing-credential.md)
- [A new connection outlived its revocation](bug-revoked-credential-keeps-new-connection.md)
- [A server that missed a revocation issues the revoked gateway credential](bug-revoked-gateway-credential-issued.md)
- [A revoked gateway keeps its HTTP API](bug-revoked-gateway-keeps-http-links.md)
- [A rotation starts beside a server of 0.3.0](bug-rotation-accepted-beside-old-servers.md)
- [Step 2 of a rotation fails calls in progress](bug-rotation-fails-http-requests.md)
- [A rotation ended a gateway's HTTP tokens one step early](bug-rotation-invalidates-gateway-token-early.md)
- [A rotation ignores a rack that only the caller cannot reach](bug-rotation-skips-unreachable-racks.md)
- [A rotation strands a gateway thread on the old secret](bug-rotation-strands-gateway-thread.md)
- [A paused server never adopts a rotated secret](bug-rotation-strands-paused-server.md)
- [Writes failed on a saturated link with every server up](bug-saturated-link-fails-writes.md)
- [Scenarios and benchmarks were relaxed after failures](bug-scenario-limits-relaxed.md)
- [Seals took the metadata space of repairs and of other pools](bug-seals-block-repair.md)
- [Reads with one server down filled the metadata maps with seals](bug-seals-fill-metadata.md)
- [A search waited for a replaced disk at its former address](bug-search-waits-for-replaced-disk.md)
- [The second of two failed writes took effect after reads](bug-second-failed-write-returns.md)
- [A second `cluster init` creates a second cluster](bug-second-init-creates-second-cluster.md)
- [A gateway that revokes itself reports a failure](bug-self-revocation-reports-failure.md)
- [A client that reconnects with `POOL/VOLUME` overwrites a recreated volume](bug-short-export-name-reused.md)
- [Short read outages made a drain replace intact data with lost block markers](bug-short-read-outages-lose-drained-data.md)
- [SIGTERM dropped a large request in progress](bug-sigterm-drops-large-request.md)
- [SIGTERM lost replies that were already in the kernel](bug-sigterm-reset-discards-replies.md)
- [Reads waited for the grace period of a move's destination](bug-silent-destination-blocks-reads.md)
- [One unrelated silent server blocks a group's rebuild](bug-silent-server-blocks-rebuild.md)
- [A dead standby adds a seal every minute](bug-silent-standby-grows-seals.md)
- [A silent standby lost its vote without a successor](bug-silent-standby-loses-vote.md)
- [A link outage of 20 s closed a TLS connection if a server restarted](bug-silent-tls-client-closed-in-restart.md)
- [Simulated reads are not linearizable (open)](bug-simulated-reads-not-linearizable.md)
- [SLO evidence omits failed managers, long outages and stopped gateways](bug-slo-evidence-gaps.md)
- [`pool slo` ignored requests that their client abandoned](bug-slo-ignores-abandoned-requests.md)
- [`pool slo` ignored failed block status requests](bug-slo-ignores-failed-block-status.md)
- [`pool slo` counted misses after a stopped gateway's volume was served again](bug-slo-misses-after-gateway-restart.md)
- [A bad sector with slow errors blocked a drain](bug-slow-bad-sector-blocks-drain.md)
- [A slow disk's backlog failed the requests of an idle pool](bug-slow-disk-backlog-fails-requests.md)
- [A slow downlink fails a backup (open)](bug-slow-downlink-fails-backup.md)
- [A reader closed the connection of a writer on a slow link](bug-slow-gateway-link-closes-connection.md)
- [An overload failed requests with every server up](bug-slow-link-amplifies-writes.md)
- [More than one object per 64 KiB fills the block index (open)](bug-small-objects-fill-index.md)
- [A small server that joins stopped volume creation in unrelated pools](bug-small-server-blocks-volumes.md)
- [A wide pool with many grown volumes could not replace a voter](bug-snapshot-too-large-for-new-voter.md)
- [A voter that knows no other server leads alone after 2 s](bug-sole-voter-forks-after-search.md)
- [A group with one voter loses commits with an old disk](bug-sole-voter-loses-commits.md)
- [A crash made a replica serve freed data as an acknowledged write](bug-stale-block-after-crash.md)
- [Commands answer from a lagging voter during an election](bug-stale-directory-in-election.md)
- [A search waited for the replaced disk of a renamed host](bug-stale-host-id-blocks-disk-replacement.md)
- [An attachment without a manager missed a confirmed change](bug-stale-layout-without-manager.md)
- [A seal that never reached a majority aborted a value that was read](bug-stale-seal-aborts-read-value.md)
- [A stalled disk and a slow link blocked reads](bug-stalled-disk-and-slow-link-block-reads.md)
- [A stalled disk and a deep write queue made reads fail](bug-stalled-disk-blocks-reads.md)
- [A stalled standby with writes counts as drained](bug-stalled-standby-counts-as-drained.md)
- [With a stalled disk, writes to several volumes failed late](bug-stalled-writes-time-out-per-volume.md)
- [Standby data deadlocked a repair that fits (partly open)](bug-standby-data-deadlocks-repair.md)
- [Space with standby data is sold](bug-standby-data-takes-granted-space.md)
- [A cold start on starved processors does not end (open)](bug-starved-cold-start-never-ends.md)
- [The status advised `pool accept-loss` while a repair copied from removed servers](bug-status-advises-accept-loss-during-repair.md)
- [Two lost disks of one server counted as two racks](bug-successive-disks-count-as-two-racks.md)
- [A survivor forgot a convergence, and the pool needed an operator](bug-survivor-forgets-convergence.md)
- [The survivor of a removed majority returns a failed write](bug-survivor-misses-seal.md)
- [Returned replicas are no source if another replica has survived (open)](bug-survivor-rejects-returned-sources.md)
- [A takeover from a paused gateway took 1 s per shard](bug-takeover-timeout-per-shard.md)
- [Tenant data passed for a foreign signature](bug-tenant-signature-refuses-disk.md)
- [Without a voter quorum, one restart made a majority unreadable](bug-three-absent-voters-block-reads.md)
- [A TLS client gave up early in a cold start](bug-tls-cold-start.md)
- [A second TLS connection cancelled the first one's write before DISC](bug-tls-disc-write-dropped.md)
- [With the documented TLS options, QEMU hung after the gateway's host lost power](bug-tls-guest-hangs-after-gateway-power-loss.md)
- [Unix connections used up the limit of TLS connections](bug-tls-limit-counts-unix-connections.md)
- [Over TLS, each large write to an unavailable shard delays reads by 2 s](bug-tls-reads-wait-behind-takeovers.md)
- [A TLS client's write starved while another gateway read the shard](bug-tls-write-starves-beside-reader.md)
- [One large write over TLS 1.2 closed its connection](bug-tls12-large-write-closes-connection.md)
- [Over TLS 1.2, a large overwrite of another connection's blocks closed the connection](bug-tls12-overwrite-closes-connection.md)
- [After an outage, a large write over TLS 1.2 closed its connection](bug-tls12-write-closes-after-outage.md)
- [A large TLS 1.2 write closed its connection beside a writer of other blocks](bug-tls12-write-closes-beside-disjoint-writer.md)
- [A large TLS 1.2 write closed its connection beside other clients](bug-tls12-write-exhausts-probes.md)
- [An unquoted rack name changes](bug-toml-float-changes-rack-name.md)
- [An unquoted `rack = 1_10` becomes `110`](bug-toml-integer-changes-rack-name.md)
- [Small trims of unwritten ranges stored tombstones](bug-trim-of-unwritten-range.md)
- [Small trims ran one at a time](bug-trims-run-serially.md)
- [Two damaged disks at once can lose a commit](bug-two-damaged-disks.md)
- [Two rebooted copies waited for absent voters](bug-two-rebooted-copies-wait-for-voters.md)
- [After a power loss during a discard, a pool was unreadable for minutes](bug-unacknowledged-trims-delay-recovery.md)
- [A small unaligned write could not replace a lost block](bug-unaligned-overwrite-of-lost-block.md)
- [An unaligned write of a closed connection took effect after later reads](bug-unaligned-write-after-reconnect.md)
- [A pool was unavailable whenever no voter answered](bug-unavailable-without-voters.md)
- [An unconfirmed pool deletion made `volume list` fail](bug-unconfirmed-deletion-fails-volume-list.md)
- [An unconfirmed deletion frees the pool's name](bug-unconfirmed-deletion-frees-pool-name.md)
- [An empty server at a join address stands for the cluster](bug-unjoined-server-answers-for-cluster.md)
- [One pool's unmet target refuses every maintenance](bug-unmet-target-refuses-maintenance.md)
- [One unreadable superblock copy kept a server from starting](bug-unreadable-superblock-refused.md)
- [Two unreadable superblocks stopped a move for good](bug-unreadable-superblocks-stop-move.md)
- [The removal of an unrelated server makes a recovery wait for `pool accept-loss` (open)](bug-unrelated-removal-blocks-recovery.md)
- [An unacknowledged trim in the tail stopped its shard](bug-unsettled-trim-blocks-shard.md)
- [An upgrade hides earlier removals from a rebuild (open)](bug-upgrade-forgets-removals.md)
- [After a rolling upgrade, a disk copy passed for a reboot](bug-upgrade-omits-storage-identity.md)
- [An upgrade refused intact disks of 0.3.0](bug-upgrade-refuses-full-disk.md)
- [An upgraded survivor never served under a manager of 0.3.0](bug-upgraded-survivor-never-recovers.md)
- [`volume create` dropped a standby and a voter without a replacement](bug-volume-creation-drops-standby-vote.md)
- [Volumes within a pool's capacity exceed a shard's grant](bug-volume-exceeds-shard-grant.md)
- [A volume identifier is reused after a rebuild](bug-volume-id-reused-after-rebuild.md)
- [`volume show` omits an idle gateway](bug-volume-show-omits-idle-gateway.md)
- [Volumes within the limits filled the metadata maps](bug-volumes-fill-metadata.md)
- [A stopped standby blocks a replica at a new address (open)](bug-voteless-standby-blocks-new-address.md)
- [A pool without voters is deleted while attached](bug-voterless-delete-skips-guard.md)
- [A write before DISC was dropped while its connection waited](bug-waiting-connection-loses-disc-write.md)
