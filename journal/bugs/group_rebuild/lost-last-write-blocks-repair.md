# A repair waited indefinitely for a removed server

**Found by** an independent tester.

**Symptom.** The last block written was corrupt on one of two replicas, and the other was removed. The whole shard kept
one copy beside idle servers.

**Cause.** A new replica marks an unsettled version as lost only once every member has answered, because an absent one
may show that the version is void. That included removed members. No gateway can settle a block that it cannot read.

**Fix.** `can_mark_lost` does not require a settled version if all absent members are removed.

**Cost.** None. Reads of the block fail until it is overwritten, as before.

**Left.** Those reads can still fail by a timeout instead of at once.

**Tests.** `Corruption.UnsettledBlockDoesNotWaitForARemovedReplica`, and the script.
