# A restarted replica kept the undo space of an idle volume

- **Found by:** seed 910109520 of `clones`, as a suspicion. That seed was not replayed; a directed test shows the mechanism.
- **Symptom:** overwrites of another volume in the same grant failed with `ENOSPC` on a sold-out disk.
- **Cause:** the owner sends an idle watermark once. A synchronization learned it from the peers, but applied it to the store only together with a copied block.
- **Fix:** each synchronization releases the committed versions, once the seals are stored.
- **Cost:** one journal record per such volume.
- **Limits:** a replica that synchronizes before its peers have the watermark still misses it. That delay is long only for fewer than 16 blocks.
- **Test:** `IdleWatermark.ReachesARestartedMemberInItsSynchronization`.
