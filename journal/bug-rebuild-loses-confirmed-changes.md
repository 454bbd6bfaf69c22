# A rebuild loses confirmed changes

- **Found by:** a review of the documented limits.
- **How it showed:** a volume or a resize without an acknowledged write was gone after the removal of a majority of the
  voters, and nothing said so. A recreated group was also suspected of missing a recent replica.
- **Cause:** a change is confirmed once a majority of the voters has it, and all of these were destroyed.
- **Outcome:** the rebuild already waits for every server, and takes the newest log, catalog and configs. So it loses no
  change that a surviving log or catalog has, and no replica. The others are on no disk. The rebuild's event now names
  what to check, and [lost](bug-rebuild-places-lost-shard-anew.md) or
  [outdated](bug-rebuild-trusts-outdated-replica.md) configs fail reads.
- **Narrowed:** a change is now [confirmed](bug-stale-layout-without-manager.md) only once it is in every majority of every shard. Losing
  it takes a majority of the voters and of every shard.
- **Built and withdrawn:** the command failed with "recorded but not confirmed" unless members in `copies` racks had the change. The
  script passed, but every change in a three-rack cluster with one rack down then exited 1. That works in 0.4.0, and
  `lost_resize_splits_volume_map.py` and `volume_id_reused_after_rebuild.py` require it.
- **Open:** if those changes must succeed, the third rack has the same state with and without them:
  `tests/reproductions/rebuild_loses_confirmed_change.py`.
- **Cost:** none.
- **Tests:** `LostQuorum.RebuiltGroupAdoptsWhatItsOnlySurvivorMissed`, `RebuildFromOneRack`,
  `RecreatedGroup.FindsAReplicaThatNoRosterNames`.
- **Review:** that argument holds only with fewer than `copies` racks reachable, and a revocation should fail even then. Neither
  narrower rule was built.
