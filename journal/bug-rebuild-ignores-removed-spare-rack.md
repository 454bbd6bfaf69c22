# A survivor served earlier data after a repair onto a rack that it never saw in the pool

- **Found by:** an independent tester.
- **How it showed:** all three holders were removed, and reads returned overwritten data without `pool accept-loss`.
- **Cause:** the rebuild counted only the removed racks that the survivor's outdated layout names.
- **Fix:** a member that rebuilds the group after a restart also counts the racks of all servers that were removed since
  then.
- **Left,** as part of [an open bug](bug-rebuild-trusts-outdated-replica.md): a survivor that was cut off, is only a
  voter, does not know the server, or restarts again after its removal. Counting every removal would require `pool
  accept-loss` after each loss of two racks in a fleet with churn.
- **Tests:** `LostConfig.RemovedRackCountsAlthoughNoSurvivorSawItInThePool`,
  `tests/reproductions/rebuild_ignores_removed_spare_rack.py`.
