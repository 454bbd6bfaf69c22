# `volume flatten` failed in a healthy pool after a recovery

- **Found by:** seed 1300019494 of `--focus clones`, at f2499a03.
- **Symptom:** The command failed after 20 s with "no manager confirmed the change".
- **Cause:** After a recovery, the request waits until the volume's cleanup has verified the clone. That cleanup had failed while
  racks were missing, and its backoff had grown to a minute.
- **Fix:** The request ends the backoff.
- **Cost:** None.
- **Test:** `FlatteningAfterARecovery.WaitsForNoBackoffOfTheCleanup`. It was not shown on real processes.
