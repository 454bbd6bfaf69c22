# An expired maintenance window returns

- **Found by:** an independent tester.
- **How it showed:** after a restart of all servers, a dead rack was not repaired for the length of an old window.
- **Cause:** the gossip clock continues from the last save, which was at the start of the window.
- **Fix:** a server saves when a window ends, and each minute while one is open. The time for which all servers are down
  still does not count.
- **Tests:** `MaintenanceWindow.StaysExpiredAfterAllServersRestart`,
  `tests/reproductions/expired_maintenance_returns_after_restart.py`.
