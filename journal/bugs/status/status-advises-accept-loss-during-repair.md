# The status advised `pool accept-loss` while a repair copied from removed servers

- **Found by:** an independent tester.
- **How it showed:** the command then replaced readable data with zeros.
- **Cause:** neither the status nor the command knew of [those new sources](../group_rebuild/removed-server-still-serves.md).
- **Fix:** while they are a majority, the shard is degraded, and the command skips it.
- **Left:** such a move shows as 100% copied from its start, because the manager ignores the sizes that removed servers
  report.
- **Tests:** `RemovedReplicas.AreNoLossToAcceptWhileTheyRun`,
  `tests/reproductions/status_advises_accept_loss_during_repair.py`.
