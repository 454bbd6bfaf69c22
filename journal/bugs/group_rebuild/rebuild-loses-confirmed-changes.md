# A rebuild loses confirmed changes

- **Found by:** a review of the documented limits.
- **How it showed:** a volume or a resize without an acknowledged write was gone after the removal of a majority of the
  voters, and nothing said so. A recreated group was also suspected of missing a recent replica.
- **Cause:** a change is confirmed once a majority of the voters has it, and all of these were destroyed.
- **Outcome:** the rebuild already waits for every server, and takes the newest log, catalog and configs. So it loses no
  change that a surviving log or catalog has, and no replica. The others are on no disk. The rebuild's event now names
  what to check, and [lost](rebuild-places-lost-shard-anew.md) or
  [outdated](rebuild-trusts-outdated-replica.md) configs fail reads.
- **Narrowed:** a change is now [confirmed](stale-layout-without-manager.md) only once it is in every majority of every shard. Losing
  it takes a majority of the voters and of every shard.
- **Built and withdrawn:** the command failed with "recorded but not confirmed" unless members in `copies` racks had the change. The
  script passed, but every change in a three-rack cluster with one rack down then exited 1. That works in 0.4.0, and
  `lost_resize_splits_volume_map.py` and `volume_id_reused_after_rebuild.py` require it.
- **Fix:** a revocation succeeds only once members in `copies` racks have stored it, because its loss silently readmits a key.
  Every other change waits for that many racks if they have responsive members. Otherwise it succeeds with a warning. An independent
  reviewer proposed both rules.
- **What remains:** those two scripts need exit code 0 from `volume create`, `resize` and `delete` with one of three racks down, and
  then destroy the other two. The third rack has the same state with and without the change, so no protocol keeps it:
  `tests/reproductions/rebuild_loses_confirmed_change.py`. For `credential issue` and `pool set`, success is a choice: their loss
  is visible, and `pool set` is a remedy in that outage. An HTTP client gets the warning [in a header](../administration/http-change-lacks-warning.md).
- **Cost:** `credential revoke` exits 1 while the pool has fewer racks than copies. Six responses have a new field.
- **Test:** `ChangeInThreeRacks.NeedsEveryRackForARevocationAndWarnsOtherwise`.
