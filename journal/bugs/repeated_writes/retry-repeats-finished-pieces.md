# The retry of a vhost-user write repeated the pieces that had succeeded

- **Found by:** a model-run tester.
- **Symptom:** a guest's write spanned two shards, and one piece failed. The guest read the other, overwrote it, and then read the first value again.
- **Cause:** the device repeated the whole request after a conflict, a timeout or a lack of space, and held no lock meanwhile.
- **Fix:** a request remembers its finished pieces, checks the others against the [last writer](../../last-writer.md), and precedes overlapping writes until its completion.
- **Cost:** a scan of the guest's unfinished writes for each new one.
- **Tests:** `LastWriterTest.RepeatedPart*`, `LastWriterTest.OverlappingRequestWaitsForTheCompletion`.
