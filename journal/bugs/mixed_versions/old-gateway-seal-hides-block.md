# The seal of an old gateway hides a block (open)

- **Found by:** the developers, after [members began to skip aborted writes](../failed_writes/failed-write-hides-block.md).
- **How it showed:** a gateway of 0.3.0 sealed a failed write that only A had. Reads from A and B then failed.
- **Cause:** that seal does not list the tail, so it aborts nothing.
- **Outcome:** no reader can decide this from what the servers store
  (the argument is in `docs/internals/failed-writes.md` at c05999b). It rests on `settlement.cc` of both releases. Its
  second history was not run. The case arises only under the seals of old programs.
- **Designed, not built:** reading below a void version unless its seal deferred a block. Neither release defers one, and a deferral could be
  recorded in a field that they keep. The second history refutes that: 0.4.0 can seal an acknowledged write without storing it again,
  and marks nothing.
- **Tests:** `tests/reproductions/old_gateway_seal_hides_block.py`, expected to fail.
  `AbortedWrite.SealWithoutItsListDoesNotRollBackADeferredWrite` has a third history, in which an old server drops the list of a seal.

An independent review confirmed by reading that 0.4.0 seals as in the second history, but rejected it as a proof that no fix exists. That
history needs C to forget a watermark, which a new server could store, and the script has only new servers.
