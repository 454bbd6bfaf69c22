# The delete guard forgets a gateway that serves behind a partition

- **Found by:** the developers, in a review of [the earlier fix](bug-delete-guard-after-manager-change.md).
- **How it showed:** in simulation, a gateway and two of three replicas were cut off. After 30 s their volume could be deleted without
  `--force`, while its client was reading.
- **Cause:** the members relay attachments, but these reached no manager either.
- **Fix:** while a majority of a shard is silent, `volume delete` needs `--force`. A gateway that reaches
  no server at all serves nothing, and cannot be told from a dead one.
- **Cost:** one call to each member before a deletion.
- **Test:** `ShardMajority.BlocksDeletionsWhileItServesBehindAPartition`.
