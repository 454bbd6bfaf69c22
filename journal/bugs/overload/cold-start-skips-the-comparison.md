# After a kill of all servers, every replica synchronized with every member

**Found by** counting the calls that open a connection in a cold start of 250 real servers.

**Symptom.** `StartSync` opened 47% of all connections. The [comparison of digests](../../overload.md#digests-through-the-manager) that avoids them ran for none of 2,779 shards.

**Cause.** The manager requested it only if every replica had a new `joined_number`. A restart with evidence of the disk keeps that number, so only a reboot qualified. The scale
benchmark cuts the power, and so did not show it.

**Fix.** A new incarnation qualifies too. Such a member may have served since its start, so it reports digests only if it has stored all the seals and writers that it knows.

**Cost.** A shard whose members differ synchronizes one commit later.

**Test.** `ColdStartCost.EqualReplicasDoNotSynchronizeAfterAKill`.
