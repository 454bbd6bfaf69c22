# One stalled cleanup stopped every expiry of its pool

- **Found by:** a model-run tester who checked the fixes.
- **How it showed:** the snapshots of another volume grew far beyond their limit.
- **Cause:** the fix of [the early expiry](returning-replica-expires-snapshots.md) waited for each cleanup without a
  bound.
- **Fix:** an expiry does not wait for a cleanup that has failed. It needs as many racks as its own cleanup would.
- **Cost and limits:** none.
- **Tests:** `LostControlBlock.DelaysNoExpiryInAnotherVolume`.
