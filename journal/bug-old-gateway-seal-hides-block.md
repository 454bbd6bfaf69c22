# The seal of an old gateway hides a block (open)

- **Found by:** the developers, after [members began to skip aborted writes](bug-failed-write-hides-block.md).
- **How it showed:** a gateway of 0.3.0 sealed a failed write that only A had. Reads from A and B then failed.
- **Cause:** that seal does not list the tail, so it aborts nothing.
- **Considered, not built:** reading below every void version of such a seal. An old program also drops the list of a seal that
  defers an acknowledged write, which would then be rolled back. This is no proof, because a deferral could be recorded in a field
  that old programs keep.
- **Tests:** `tests/reproductions/old_gateway_seal_hides_block.py`, expected to fail.
  `AbortedWrite.SealWithoutItsListDoesNotRollBackADeferredWrite` has the second history.
