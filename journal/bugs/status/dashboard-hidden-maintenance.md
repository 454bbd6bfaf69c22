# The dashboard omits maintenance windows

- **Found by:** an independent tester.
- **How it showed:** it said "All servers are up" during a window.
- **Cause:** the list had only the servers that were not up.
- **Fix:** it also has those in maintenance, with the time left.
- **Tests:** `test_shows_drains_and_maintenance`.
