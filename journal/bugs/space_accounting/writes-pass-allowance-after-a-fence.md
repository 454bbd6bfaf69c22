# Writes passed the snapshot allowance after each fence

- **Found by:** a model-run tester.
- **Symptom:** while a second gateway read a volume, its snapshot took the capacity of another volume, whose writes failed with `ENOSPC`.
- **Cause:** a write checked the allowance once, before its admission. Without an open epoch, or before the control block was read, the answer was always that space is left.
- **Fix:** the check is the last step before a write is sent. A fence reports the shortage, and an unread control block counts as having a cut.
- **Rejected:** a refusal by the member. The other members would store the write, and the next settlement would complete it.
- **Cost:** none in capacity. While a replica's slots exceed the allowance, the first write of an epoch waits for the control block. A server of 0.5.0 reports the shortage only in its replies, so one batch of writes per fence can still pass it.
- **Test:** `SoldOutSnapshotSpace.StopsAWriteThatWaitsForItsFence`.
