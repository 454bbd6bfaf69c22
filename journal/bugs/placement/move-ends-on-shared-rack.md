# A move ended on two racks and released the copy in a third

**Found by** an independent reviewer, with seed 190 of the focus `declarations`.

**Symptom.** During a drain, several servers changed their racks. A write that was in three racks was left in two.

**Cause.** A move could end with two next replicas in one rack if the config showed no member in a further rack. The
leaving replica had restarted in such a rack 12 ms earlier.

**Fix.** While two next replicas share a rack, a move releases only removed replicas.

**Cost.** Such a drain or repair stays in progress until a further rack has room, or the leaving server is removed.

**Failed attempt.** The checker had credited every lost copy for as long as any shard shared a rack, which the reviewer
rejected as a global exemption. A narrower credit, for a server that moved to the rack of another replica, was an exemption
too and is removed: with the fix, 3,000 seeds of `declarations` pass this check without it.

**Test.** `ConfigTransitions.MoveReleasesNoReplicaWhileNextReplicasShareARack`.
Other changes have altered the schedule of seed 190, which now passes without this fix too. The cause is inferred from its log.
