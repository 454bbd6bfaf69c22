# A change of rack hides lost writes from a rebuild (open)

- **Found by:** an independent tester, as a variant of [another bug](paused-survivor-serves-overwritten-data.md).
- **How it shows:** a holder of a write has changed its rack in the survivor's absence. After the removal of all holders, the survivor
  serves earlier data.
- **Cause:** it counts the removed server in the rack of its own outdated record.
- **Fix:** there was no time for one.
- **Test:** `tests/reproductions/rack_change_hides_lost_writes.py`, expected to fail.
