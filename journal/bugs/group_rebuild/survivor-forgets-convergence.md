# A survivor forgot a convergence, and the pool needed an operator

**Found by** the simulator: seeds 95074970, and 210000028 and 210000267 of `late_volumes`, at 7da1307. After
`server remove`, the shard never converged. The status asked for `server confirm` without a recent reboot, or for
`pool accept-loss` although a complete replica ran.

**Cause.** Members stored each config half a second late, to batch the writes. The survivor had crashed within that time, so
the rebuild started from a config in which it was still unverified, or still a learner.

**Fix.** A config with a new convergence is written at once. A crash during that one write still leaves the earlier config,
which is safe: the shard waits for the operator.

**Cost.** At most one metadata commit per convergence and member. Those that arrive during a commit share the next.

**Test.** `GroupRebuild.SurvivorRemembersAConvergenceShortlyBeforeItsCrash`. The fix changes the traces of the seeds, so
their passing proves nothing.
