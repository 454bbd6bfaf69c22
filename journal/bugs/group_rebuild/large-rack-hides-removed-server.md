# A large rack hides a removed server from a rebuild (open)

- **Found by:** an independent tester, as a variant of [another bug](paused-survivor-serves-overwritten-data.md).
- **How it shows:** the survivor serves overwritten data without `pool accept-loss`.
- **Cause:** a removed server of which the survivor has no record counts only in the racks that it samples, if there are any.
- **Fix:** there was no time for one.
- **Test:** `tests/reproductions/large_rack_hides_removed_server.py`, expected to fail.
