# A drain moves replicas to servers in maintenance

- **Found by:** an independent tester.
- **How it showed:** two racks were admitted while they held nothing. A drain then moved two replicas of a shard there,
  and reads failed when the racks stopped.
- **Cause:** the auction ignored maintenance windows.
- **Fix:** the bid of a server in maintenance counts as closed, except for a repair, where that copy is better than
  none. A shortfall says so.
- **Tests:** `MaintenanceWindow.KeepsTheReplicasOfADrainAway`,
  `tests/reproductions/drain_moves_data_into_maintenance.py`.
