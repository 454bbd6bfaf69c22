# A pool stayed healthy with a copy on a dead standby

**Found by** an independent tester, and by the seeded simulation.

**Symptom.** Writes that a standby had taken for a replica had two of three copies after the standby died. The pool was
healthy, and nothing restored the third copy.

**Cause.** Only the standby knows of such writes and requests a synchronization. A dead standby that no server can
replace stays in the config, so no change of the config started one either.

**Fix.** The manager renews the config when a standby becomes silent, and reports the pool as degraded until a config
from after the silence has converged. It repeats the renewal each minute, because gateways may still reach the standby.

**Cost.** One more fence and comparison of digests per shard of a silent standby. The pool is degraded for that time, or
until a move of the shard ends.

**Test.** `SilentStandby.DegradesThePoolUntilEveryReplicaHasItsWrites`.

A related report of the simulation, a discarded copy, was a fault of its checker: it took the cluster for recovered from a
rack change while two replicas still shared a rack.
