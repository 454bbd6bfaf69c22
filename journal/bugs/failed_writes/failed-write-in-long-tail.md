# A failed write hides its block in a long tail, or beside a full replica

- **Found by:** the developers, as the rest of [an earlier fix](failed-write-hides-block.md).

## A long tail

- **Cause:** a seal lists at most 256 extents. Joined extents can cover the failed write, which is then not aborted.
- **Failed attempt** (commit 4c9aea3f, reverted): if every rewrite of such a tail has a write quorum, members skip all sealed
  versions. The block became readable, and 3,000 seeds passed with that rule applied to tails of any length.
- **Why it failed:** it caused a stale read. A deposed owner had the answer of a replica that had missed an acknowledged write. Its second
  replica received the seal but no fence, skipped that write, and answered too. Members would also have to refuse the epochs
  below each such seal. That was not built: other rules may rely on an aborted write never having been acknowledged, and the seeds
  had not found this case. It would also not help where a rewrite lacks a write quorum.
- **Fix:** [the tail has a limit](../../tail-limit.md), and a seal joins no extents.
- **Tests:** `AbortedWrite.HidesNoBlockInATailAboveTheLimit`.
  `AbortedWrite.SealOfALongTailHidesNoAcknowledgedWriteFromTheDeposedOwner` fails with the attempt.

## A new block and a full replica

- **Cause:** the block may have been acknowledged, and fits on no reachable majority.
- **Outcome:** no attempt. [Some majority has to wait](../../../docs/internals/replication.md#deferred-blocks) while a replica cannot store
  the block. The remaining bug is that a replica can be full within its grant.
- **Test:** `KnownIssue.FullReplicaHidesANewBlock`, expected to fail.
