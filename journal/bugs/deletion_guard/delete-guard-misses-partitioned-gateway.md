# The delete guard forgets a gateway that serves behind a partition

- **Found by:** the developers, in a review of [the earlier fix](delete-guard-after-manager-change.md).
- **How it showed:** in simulation, a gateway and two of three replicas were cut off. After 30 s their volume could be deleted without
  `--force`, while its client was reading.
- **Cause:** the members relay attachments, but these reached no manager either.
- **Fix:** while a majority of a shard is silent, no attachment expires, and `volume delete` needs `--force`. A gateway that reaches
  no server at all serves nothing, and cannot be told from a dead one.
- **Cost:** one call to each member before a deletion.
- **What remains:** `pool delete` misses a client that attaches only behind the partition. The manager has the same state if
  those servers are down, and [must then delete the pool](../group_rebuild/stale-layout-without-manager.md).
- **Test:** `ShardMajority.BlocksDeletionsWhileItServesBehindAPartition`.

An independent review found that a later wait of 1 s lets that test's gateway report its attachment before the cut.
`ShardMajority.BlocksTheDeletionOfAVolumeWhoseAttachmentIsNotYetReported` restores the first timing, and passes.
