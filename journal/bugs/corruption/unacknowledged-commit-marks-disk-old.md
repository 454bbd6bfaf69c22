# The loss of an unacknowledged commit marked a disk as old

**Found by** a model-run tester. A server was killed, and its newest inline tail was damaged. A pool with one copy was then
unavailable until `cluster recover`, although it had lost no acknowledged write.

**Cause.** Shared memory had the position of that commit, whose writes were still waiting for their confirmation.

**Fix.** The memory also has the position of the last commit with a finished change. A disk between the two is unverified, as after a
reboot. It does not count as continued, because peers may have seen the lost commit.

**Cost.** One more store to shared memory per change.

**Left.** If the lost commit had an acknowledged change of another pool, the disk is old for all its pools.

**Test.** `OldDiskVerdict.DiskThatLacksOnlyAnUnacknowledgedWriteIsUnverifiedButNotOld`.
