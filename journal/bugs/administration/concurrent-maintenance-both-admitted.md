# Two concurrent maintenance commands are both admitted

- **Found by:** an independent tester.
- **How it showed:** both racks stopped, and every write failed.
- **Cause:** the command checked and then set its window, and the managers learn of a window only by gossip.
- **Fix:** each server answers the request with all windows that it has open. The command then checks the pools against
  all of them, and withdraws its own if that adds a harmful effect. Both of two concurrent commands may be refused.
  Servers of 0.4.0 report no windows.
- **Tried and rejected:** checking again without the responses: the managers may not have heard of either window.
- **Tests:** `MaintenanceWindow.TwoRacksThatAPoolNeedsAreNotAdmittedTogether`,
  `tests/reproductions/concurrent_maintenance_both_admitted.py`.
