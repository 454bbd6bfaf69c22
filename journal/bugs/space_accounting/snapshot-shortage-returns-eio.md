# Writes without snapshot space failed with EIO

- **Found by:** the [history check](../../history-check.md), with two gateways that wrote.
- **Symptom:** most writes that timed out returned `EIO` instead of `ENOSPC`.
- **Cause:** only an open epoch knew of the shortage. A write that timed out during a fence, or behind an earlier write of its block, reported that wait.
- **Fix:** the shard's session remembers the shortage until an epoch shows that it has ended, and both timeouts name it.
- **Cost:** none.
- **Test:** `SoldOutSnapshotSpace.FailsAllWritesOfTwoGatewaysWithTheSameError`. Before, 8 of its 32 writes timed out with another error, and 21 passed the allowance. On real processes, 4 of 32 returned `EIO` and 26 passed; now all return `ENOSPC`, in 3 of 3 runs.
