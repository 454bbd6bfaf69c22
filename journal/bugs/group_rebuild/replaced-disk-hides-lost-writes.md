# A replaced disk hides lost writes from a rebuild (open)

- **Found by:** an independent tester, as a variant of [another bug](paused-survivor-serves-overwritten-data.md). 0.4.0 has it too.
- **How it shows:** of the three holders of a write, two are removed and one restarts with an empty disk. The survivor serves earlier data.
- **Cause:** the new disk answers for its former identity, so nobody removes that, and the rebuild counts two lost racks.
- **Fix:** there was no time for one.
- **Test:** `tests/reproductions/replaced_disk_hides_lost_writes.py`, expected to fail.
