# A survivor served earlier data after a repair onto a rack that it never saw in the pool

- **Found by:** an independent tester.
- **How it showed:** all three holders were removed, and reads returned overwritten data without `pool accept-loss`.
- **Cause:** the rebuild counted only the removed racks that the survivor's outdated layout names.
- **Fix:** a member that rebuilds the group after a restart also counts the racks of all servers that were removed since
  then.
- **Open:** a survivor that was paused or cut off, is only a voter, does not know the server, or restarts again after its removal
  (`paused_survivor_serves_overwritten_data.py`). A reviewer proposes to store the removals since the last contact with a
  manager, and to count them all. That is not built. With churn, it would require `pool accept-loss` after most losses of two racks.
- **Tests:** `LostConfig.RemovedRackCountsAlthoughNoSurvivorSawItInThePool`,
  `tests/reproductions/rebuild_ignores_removed_spare_rack.py`.
