# One corrupt block in the tail stopped its shard

**Found by** an independent tester.

**Symptom.** The last block written was corrupt on the reachable replicas. All reads and writes of the shard failed,
also the overwrite that the pool's status advised.

**Cause.** The settlement had to read that block to store it again, and failed as a whole.

**Fix.** It bisects an unreadable range and [defers](full-replica-blocks-reads.md) the bad blocks. A read whose
reachable copies are corrupt gives up after 500 ms and is repeated, so that the settlement learns of it.

**Cost.** 500 ms per level of the bisection, once.

**Tests.** `Corruption.UnreadableLastWriteAffectsOnlyItsBlock`.
