# A pool had no manager, and the recovery had no plan

**Found by** default seed 810214067 at 6253bb2a.

**Symptom.** Two of five voters were destroyed and removed. The pool never elected a manager, and `cluster recover` listed nothing.

**Cause.** The third survivor had rebooted with an outdated config, in which it found no quorum, and had deleted its replica. Without
a log, it could vote only after the lost voters had reported. The plan knew that condition for a rebooted replica, but not for an absent one.
A disk from before the pool's creation has the same effect.

**Fix.** The plan treats an answering voter without a replica like a rebooted one, and rebuilds the group.

**Test.** `VoterWithoutAReplica.LetsTheRecoveryRebuildItsGroup`.
