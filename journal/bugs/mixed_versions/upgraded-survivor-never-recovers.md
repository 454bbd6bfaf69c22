# An upgraded survivor never served under a manager of 0.3.0

**Found by** an independent tester. In a rolling upgrade, two of three replicas were destroyed and removed. The upgraded third one
stayed "catching up", and neither `server confirm` nor `pool accept-loss` helped.

**Cause.** That manager makes the survivors catch up and records no disk state, which reads as a reboot. Only a newer manager
records that a disk is intact.

**Fix.** If a config with a removed majority has no disk state for a member, the member supplies it to the synchronization: its disk
is intact if the process was current before, or is confirmed. Trusting every such survivor, as 0.3.0 does, would admit an old disk.

**Cost.** One flag in the reply that starts a synchronization.

**Test.** `Sync.SurvivorsServeAfterAManagerOfVersion030HasRemovedAMajority`.
