# Writes kept failing after a replica had returned to its rack

**Found by** an independent tester of the fix in [bug-three-absent-voters-block-reads.md](../disk_identity/three-absent-voters-block-reads.md).
Without a manager, a replica ran with a mistyped `--rack` and then with the right one. Only a new gateway could write.

**Cause.** A gateway marked the member as no copy until the next config.

**Fix.** A stalled request asks such a member again, without a wait, and follows its answer. An outdated answer is safe, because a
member in another rack refuses the writes that count it as a copy.

**Cost.** None.

**Test.** `Resumption.ReplicaIsACopyAgainInItsFormerRack`.
