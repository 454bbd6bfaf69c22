# A rebuild loses confirmed changes

- **Found by:** a review of the documented limits.
- **How it showed:** a volume or a resize without an acknowledged write was gone after the removal of a majority of the
  voters, and nothing said so. A recreated group was also suspected of missing a recent replica.
- **Cause:** a change is confirmed once a majority of the voters has it, and all of these were destroyed.
- **Outcome:** the rebuild already waits for every server, and takes the newest log, catalog and configs. So it loses no
  change that a surviving log or catalog has, and no replica. The others are on no disk. The rebuild's event now names
  what to check, and [lost](bug-rebuild-places-lost-shard-anew.md) or
  [outdated](bug-rebuild-trusts-outdated-replica.md) configs fail reads.
- **Rejected:** confirming a change only from `copies` racks would stop all administration of a three-rack cluster in a
  rack outage, including the change to two copies that restores its writes.
- **Open:** that is a trade-off and no proof: `tests/reproductions/rebuild_loses_confirmed_change.py`.
- **Cost:** none.
- **Tests:** `LostQuorum.RebuiltGroupAdoptsWhatItsOnlySurvivorMissed`, `RebuildFromOneRack`,
  `RecreatedGroup.FindsAReplicaThatNoRosterNames`.
