# A clone within a pool kept the hold of a snapshot in another pool

- **Found by:** a model-run tester.
- **Symptom:** A snapshot, its volume and its pool could not be deleted, and the refusal named a clone that no longer
  existed.
- **Cause:** A creation waits only 1 s for the hold of a clone from another pool, and may then take its `volume_id`. The
  slow clone retries with the next ID and leaves its first hold. The source's manager asked only whether that ID needs
  any source.
- **Fix:** Only a volume with a source in another pool keeps a hold. Another such clone can also take the ID; it
  flattens by itself, and the hold ends when it needs its own source no longer.
- **Test:** `test_clone_holds.py`
