# Changing grants postponed a revocation without an end

- **Found by:** a model-run tester.
- **Symptom:** While a tenant took snapshots in a loop, a revoked gateway kept reading, `secret rotate` refused its
  second step, and after `--force` the old secret still wrote and deleted volumes.
- **Cause:** A server reviewed its links in the callback of the timer that also published its offer. Each change of the
  ledger restarted that timer.
- **Fix:** Only the timer's own callback restarts it.
- **Test:** `LinkReview.*`.
