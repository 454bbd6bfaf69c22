# A lost control block of the source of a clone stopped writes without a remedy

- **Found by:** a model-run tester who checked the fixes.
- **How it showed:** the deletion that the status advised was refused for the clone, and the flattening failed at
  that block.
- **Cause:** the new wait for the block ended only once the volume had no snapshot.
- **Fix:** `snapshot delete --force` marks the sources as damaged, and replaces the lost blocks. The clones then
  flatten without that shard.
- **Cost and limits:** one flag, which the HTTP API lacks.
- **Tests:** `LostControlBlock.OfASourceIsGivenUpOnlyByAForcedDeletion`.
