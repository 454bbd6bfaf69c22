# A survivor served earlier data after a repair onto a rack that it never saw in the pool

- **Found by:** an independent tester.
- **How it showed:** all three holders were removed, and reads returned overwritten data without `pool accept-loss`.
- **Cause:** the rebuild counted only the removed racks that the survivor's outdated layout names.
- **Fix:** a member that rebuilds the group after a restart also counts the racks of all servers that were removed since
  then.
- **Superseded:** by a rule that also covers [a survivor that was paused](paused-survivor-serves-overwritten-data.md).
- **Tests:** `LostConfig.RemovedRackCountsAlthoughNoSurvivorSawItInThePool`,
  `tests/reproductions/rebuild_ignores_removed_spare_rack.py`.
