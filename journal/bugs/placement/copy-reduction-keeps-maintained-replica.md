# A lower copy count kept the replica in maintenance

- **Found by:** an independent tester.
- **How it showed:** after `pool set --copies 1`, reads failed when the announced rack stopped.
- **Cause:** the choice of the surplus replicas ignored maintenance.
- **Fix:** replicas in maintenance go first, after those that have failed.
- **Tests:** `MaintenanceWindow.LosesItsReplicasFirstIfTheCopiesAreLowered`,
  `tests/reproductions/copy_reduction_keeps_maintained_replica.py`.
