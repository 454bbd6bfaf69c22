# The deletion of one snapshot starved the reads of the others

- **Found by:** a model-run tester.
- **How it showed:** through a gateway 20 ms away, reads of a clone took up to 25 s and failed, for the whole merge.
- **Cause:** a read started over whenever the control block changed, which a merge does after every 32 entries.
- **Fix:** if the cuts are the same, a second search with the same result validates the first.
- **Cost and limits:** during a merge, such a read takes three or four more round trips.
- **Tests:** `SnapshotTest.ReadEndsWhileTheControlBlockKeepsChanging`.
