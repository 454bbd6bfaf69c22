# Failed starts erased the evidence of an intact disk

**Found by** an independent tester. After 33 starts that could not bind their address, a server no longer served beside one other
replica, and `server confirm` had no effect.

**Cause.** Each start entered the history of 32 incarnations before it listened, and displaced the one that the configs name.

**Fix.** A start first checks that it can listen.

**Rejected.** Creating the endpoint first would let peers call a server without its methods while the history is stored.

**Not covered.** 32 successful starts, none of which reaches a manager, still displace that incarnation. The member then resumes as after
a reboot, but a confirmation does not help it without a manager.

**Cost.** One more bind per start.

**Test.** `ThreeServers.FailedStartsKeepTheEvidence`.
