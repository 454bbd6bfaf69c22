# The restore of a whole cluster repeats export names

- **Found by:** a model-run tester, on real processes.
- **Symptom:** a volume that was created after the restore got the full export name of one from after the backup. A client of the earlier volume was served the new one.
- **Cause:** volume and snapshot IDs are counters, which the restore rolls back. Only a rebuild skipped them.
- **Fix:** a manager whose process has started without a matching host record, or whose disk is confirmed, first skips a random one to two million volume IDs,
  and over 2^28 revisions, once per start.
- **Regression:** the first version skipped over 2^32 revisions at each election, and so more than a rebuild that loses that commit. A model-run tester found a
  rebuilt pool with a lower revision than its abandoned one. A rebuild now skips 2^40 (`RebuiltPool.HasHigherIdentifiers*`).
- **What remains:** the IDs still repeat if the host records are restored too, or if the manager's process restarts between its boot and its first election.
- **Cost:** members then fetch the whole catalog once.
- **Test:** `tests/integration/test_cluster_restore.py`.
