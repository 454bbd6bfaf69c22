# A deferred block failed reads although a majority was reachable

- **Found by:** the developers, in the script of [another bug](aborted-write-counts-toward-majority.md).
- **How it showed:** with two full replicas and one of them paused, a read failed after 25 s.
- **Cause:** one rewrite without space defers the whole tail. A read that met a deferred version then waited for a majority that
  lacks it, and only a fence of every member tried the rewrite again.
- **Fix:** no read has bypassed a deferred version that is not aborted, so it may still take effect. A read that gets no answer from
  the other members stores it again. An overwrite always fits. For a new block, a gateway tries that 20 s after its last shortage.
- **Rejected:** trying at every read. Each attempt that does not fit stalls the shard for 0.5 s and lengthens the seal.
- **Open:** a new block [waits](../../../docs/internals/replication.md#deferred-blocks) while the reachable member without it is full
  (`KnownIssue.FullReplicaHidesANewBlock`). We took that for a limit, but a review showed that the member is full only because its
  granted space was lent.
- **Cost:** one epoch per such read.
- **Tests:** `SettlementTest.DeferredOverwriteIsReadableFromAFullMajority`, `DeferredWrite.IsReadableWithoutTheAbsentHolderOnceItFits`,
  `tests/reproductions/full_replicas_hide_deferred_block.py`.

An independent review found that the argument holds only once the member is full. Never lending granted space avoids that, so it is no limit.
