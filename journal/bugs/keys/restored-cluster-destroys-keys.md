# A restored copy of a cluster destroyed the original's keys

- **Found by:** a model-run tester.
- **Symptom:** A deletion in a trial restore destroyed the key of the original's volume, because both used one key
  service.
- **Cause:** A key's ID has only the pool's and the volume's ID, which the copy shares.
- **Fix:** Only a cluster that [owns the keys](../../key-ownership.md) destroys them.
- **Cost:** After a restore, the operator runs `key adopt` once.
- **Test:** `Encryption.ClusterWithoutItsHostRecordsDestroysKeysOnlyAfterTheAdoption`,
  `HostsThatLoseTheirRecordsOneByOneKeepTheOwnership`.
