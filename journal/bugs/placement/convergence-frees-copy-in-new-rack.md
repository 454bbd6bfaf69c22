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

**The same with too few replicas.** After a recovery, a shard with fewer replicas than copies still judged by the racks in its config.
It now assumes that each other server has moved to a rack of its own, unless the convergence adds a replica.

**What remains.** The repair from one replica to two frees the members beside them, even if one has restarted in a third rack that the manager has not
heard of. Without that restart the manager sees exactly the same, and must end the repair. The result equals that of a restart just after the commit:
every write is on both replicas, in one rack more than the config had.

**Failed attempts.** Three stricter rules kept that repair from ending (`ShardRecovery.RemovalOfTwoOfFourRacksLeavesReadsButNoWrites`, which has standbys on
two further servers): to free no other member, only those on the servers of next replicas, or no more servers than the move adds.

**Tests.** `ConfigTransitions.ConvergenceFreesNoCopy*` and `PartialRepairFreesOnlyCopiesInTheRacksOfItsReplicas`.

**Fixed later.** The repair must end, but that does not require the release. A release now names the server's rack, and a server in another one refuses it.
The manager then knows the new rack, and keeps the grant until the shard has all its copies or a replica there. A recovery restores such a member.
Tests: `Reconciler.PartialRepairKeepsTheCopy*` and `LedgerTest.RefusesAReleaseForAnotherRack*`. Twelve simulated recoveries released no such member, so
no whole cluster has shown the case.
