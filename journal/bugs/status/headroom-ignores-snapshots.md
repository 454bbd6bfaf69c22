# The headroom ignored the space of snapshots

- **Found by:** a model-run tester.
- **Symptom:** `cluster status` reported headroom, but after the loss of that rack the small rack could not take a copy
  with its snapshots.
- **Cause:** The check for one copy per rack used only the capacity of the target.
- **Fix:** It adds the pool's snapshot allowance to each copy.
- **Test:** `Headroom.IncludesTheSnapshotsInEachCopy`.
