# An aborted version replaced a deferred one

**Symptom.** Seed 594 of `full_disks` at 2f83d1ae lost a block: "no member of shard 0 has what a failed write has overwritten".

**Cause.** Both replicas held a deferred version and had no space to store it again. Each further rewrite reached only the standby, and
was aborted. A hand-off then discarded what lay below the last one, so the standby had to report it. No member could show what the
*deferred* version had overwritten, so a void version was required, and `resolve_versions` chose the highest one. The replicas copied the
aborted version irreversibly over the deferred one.

**Fix.** If the required void version is aborted, it is judged apart from the lower void versions. It is ignored if the other members
show what it has overwritten, and undecided if an absent member could. Only results that were a lost block change.

**Test.** `VersionMerge.AbortedVersionOfAMinorityDoesNotReplaceADeferredOne`. The seed still fails, now for
[lack of undo space](../../reserved-space.md#failed-rewrites-accumulate).
