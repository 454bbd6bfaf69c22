# A convergence freed a copy that had just moved to a further rack

**Found by** default seed 70004902, one of 20,000, at 6253bb2a: five racks of one server, four copies, and overlapping faults.

**Symptom.** A server discarded an acknowledged write, which was then in three racks. No read was wrong.

**Cause.** Two replicas had shared a rack for 8 s, after a change of `--rack`. The destination of a cancelled move had copied the
shard while it was beside a third replica. It restarted in a further rack, and 14 ms later the manager, which did not know that,
committed a convergence and so released it. An [earlier fix](move-ends-on-shared-rack.md) had covered only leaving replicas.

**Wrong guesses.** The message named the server of the standby, so this was first listed as a standby's discard. That server had two
grants. The replica that had "restarted in another rack" had drawn its own.

**Fix.** While two next replicas share a rack, a shard converges only if every other member is given up. That covers leaving
replicas, standbys and former members.

**Cost.** Such a shard keeps its history until one of the two replicas has moved, as it already did with a standby in a further rack.

**Failed attempt.** One condition could replace both of `keeps_copies_after_sync`: the next replicas span `copies` racks, or there is no
other member. But a shard that a recovery has left with one replica could then not end its repair to two
(`ShardRecovery.RemovalOfTwoOfFourRacksLeavesReadsButNoWrites`). So a shard with fewer replicas than copies still judges by the racks
in its config. It frees a copy that is beside a replica, even if that server restarts in a further rack before the manager hears of it.

**Test.** `ConfigTransitions.ConvergenceFreesNoCopyWhileReplicasShareARack`.
