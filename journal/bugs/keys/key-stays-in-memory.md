# A cut-off gateway kept the key of a detached exclusive volume

- **Found by:** a model-run tester.
- **Symptom:** 135 s after the detachment, a revoked gateway still had the XTS key of a deleted volume in memory.
- **Cause:** The volume stayed in the catalog, with its cipher, until a manager had taken its claim back.
- **Fix:** The periodic eviction drops the cipher of every unused volume. The secret's string is no longer copied, and
  is overwritten after use.
- **Test:** `Encryption.UnusedVolumeDropsItsKeyWhileNoManagerTakesItsClaimBack`.
