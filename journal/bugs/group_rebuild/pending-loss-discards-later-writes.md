# A pending `pool accept-loss` discarded later writes

- **Found by:** an independent tester.
- **How it showed:** both replicas paused and were removed. `pool accept-loss` succeeded, but no server had room for a new replica.
  The replicas returned and acknowledged writes. Once the operator added servers, over a third of those blocks read as zeros.
- **Cause:** the command skipped shards whose [removed servers had returned](removed-server-still-serves.md), but the rule that
  applies a recorded acceptance did not.
- **Fix:** both use `has_loss_to_accept()`, so the return cancels the acceptance. While it is pending, the status names the missing
  room, and no longer advises the command again.
- **Tests:** `RemovedReplicas.CancelAnAcceptedLossThatWaitsForRoom`, `tests/reproductions/pending_loss_discards_later_writes.py`.
  Without the fix, the first sees the loss applied, and only the script sees the zeros.
