# An interrupted rollback started later, and deleted a new snapshot

- **Found by:** a model-run tester.
- **How it showed:** `--abort` and `volume show` knew of no rollback. Seconds later the manager overwrote the volume,
  and discarded the snapshot that the operator had taken meanwhile.
- **Cause:** the preparation outlived its request, and committed the start by itself.
- **Fix:** only a request that arrives after the preparation starts the rollback. A preparation that nobody polls ends.
  `--discard-newer` names the newest snapshot that the command has seen.
- **Cost and limits:** one more request. A repetition waits up to 8 s for the abandoned preparation.
- **Tests:** `Rollbacks.DoNotStartAfterTheirCommandIsInterrupted`, and the two after it.
