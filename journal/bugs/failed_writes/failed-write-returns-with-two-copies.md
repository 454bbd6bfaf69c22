# A failed write returned although an absent member had the previous contents

**Found by** an independent tester on real processes, and by the seeded simulation.

**Symptom.** Replicas A and B held two different failed writes of a block, and the standby held the write that was
acknowledged between them. A read that missed the standby stored the later failed write again, for good.

**Cause.** `resolve_versions` asked whether the absent members could still decide, but with the highest version reported
so far. An absent member can raise that version, and the holders of lower void versions then count again.

**Fix.** The question assumes the highest version that the absent member can have: the lower bound of the seal.

The simulation showed two more ways to the same symptom:

- A new replica copied a void version before it knew the seal, and the move then released the only holders of the
  previous contents. The guard against that ran only if the copy count fell. It now runs whenever a replica leaves.
  Refusing to copy unsettled versions without a quorum was rejected: the last write of an idle shard would stay in one
  copy.
- A synchronization copied a failed write to a second replica during the fence. Reads passed over it, until a later write
  without a write quorum raised `incomplete_through`. The first guess, the cause above, did not fix this seed. A seal now
  records the range of versions that was complete when it was made.

**Cost.** More such reads wait for the absent member. A move whose replicas all have a void version waits for a gateway.
`CommitState` has a new field of 32 bytes per seal, which older versions ignore.

**Tests.** `VersionMerge.WaitsForAnAbsentMember*`, `FailedWrite.*`, `CommitState.CompleteRangeOutlastsALaterIncompleteWrite`.
