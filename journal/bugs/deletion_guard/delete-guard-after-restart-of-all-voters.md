# The delete guard missed a client after a restart of all voters

- **Found by:** the developers, as a limit of [an earlier fix](new-manager-deletes-volume-attached-in-partition.md).
- **How it showed:** a client attached while the voters had no quorum. All servers restarted, and an unforced deletion succeeded before
  its gateway had reported.
- **Cause:** the voters kept the loss of their quorum only in memory.
- **Fix:** a manager that has seen no other since its start assumes such a loss. A rolling restart is not affected.
- **Cost:** an unforced deletion waits up to 30 s after a cold start, and `volume show` reports the attachments as unknown meanwhile.
- **Left:** a manager of 0.4.0 has no such rule.
- **Test:** `ChangeOfManager.DelaysADeletionAfterAllVotersHaveRestartedAtOnce`.
