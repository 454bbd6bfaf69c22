# The two sides of a migration did not recognize each other

- **Found by:** a model-run tester, and the analysis of the last-writer record.
- **Symptom:** With the source's gateway down, both sides hold the same queued write. A source that had never registered in the shard
  replayed it over the destination's later write. A paused destination took another guest for its source, and repeated it.
- **Cause:** Only a started request carries the source's tag, and the ring has no room for a permanent one.
- **Fix:** Both sides have the same used indices. A guest that starts with unfinished requests stores their digest and its tag in the
  record, and later records keep them. The other side finds its own digest there.
- **Cost:** Up to 12 bytes per record. Such a guest stores a new record where it had stored the same one again. An unrelated guest with
  equal indices, about 1 in 65,536, can get an I/O error for such a request.
- **What remains:** The record has one digest. A third guest that also reconnects with unfinished requests replaces it
  (`KnownIssueOfPausedDestination`), and a source that completes only some requests before another crash has other indices.
- **Tests:** `SourceThatNeverRegisteredDoesNotReplayItsWrite`, `PausedDestination.DoesNotReplaceAnotherGuest`, and both on real
  processes in `test_guest_migration.py`.
