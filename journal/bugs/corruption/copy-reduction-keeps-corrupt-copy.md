# A lower copy count kept only the corrupt copy

**Found by** an independent tester.

**Symptom.** One of three disks had corrupt blocks that nothing had read. After `pool set --copies 1`, 14 of 52 of them
were lost.

**Cause.** A synchronization compares versions. Only a new replica reads the data, and this move has none.

**Fix.** In a move without a new replica, each remaining replica reads all its blocks and repairs the corrupt ones
before it reports the synchronization. It passes over a block only if no leaving replica can repair it. Leaving the
repair to the salvage sources was rejected: a member remembers only 256 corrupt blocks across a restart.

**Cost.** A lower copy count reads the remaining replicas once, at the priority of a repair, and again after a restart.
With a corrupt block, it waits for a silent leaving replica.

**Tests.** `Corruption.LowerCopyCountRepairsTheRemainingReplicaFirst`.
