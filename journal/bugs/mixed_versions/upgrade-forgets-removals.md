# An upgrade hides earlier removals from a rebuild (open)

- **Found by:** an independent tester, as a variant of [another bug](../group_rebuild/paused-survivor-serves-overwritten-data.md).
- **How it shows:** the survivor serves overwritten data without `pool accept-loss`.
- **Cause:** version 0.4.0 stores no rack for a removal, so those that it has learned do not count.
- **Fix:** there was no time for one.
- **Test:** `tests/reproductions/upgrade_forgets_removals.py`, expected to fail.
