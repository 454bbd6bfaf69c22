# After a kill of all servers, every replica synchronized with every member

**Found by** counting the calls that open a connection in a cold start of 250 real servers.

**Symptom.** `StartSync` opened 47% of all connections. The [comparison of digests](../../overload.md#digests-through-the-manager) that avoids them ran for none of 2,779 shards.

**Cause.** The manager requested it only if every replica had a new `joined_number`. A restart with evidence of the disk keeps that number, so only a reboot qualified. The scale
benchmark cuts the power, and so did not show it.

**Fix.** A new incarnation qualifies too. Such a member may have served since its start, so it reports digests only if it has stored all the seals and writers that it knows.
A member of 0.5.0 lacks that check, as a model-run tester noticed, so the new case starts behind the [version gate](../../version-gate.md).

| 250 real servers on 4 CPUs of a shared machine, two alternating runs | Connections | Packets | CPU seconds | Last volume read after |
|---|---|---|---|---|
| Before | 27,500; 28,600 | 563,000; 589,000 | 27.9; 28.9 | 7.3 s; 7.5 s |
| After | 15,800; 17,300 | 337,000; 367,000 | 23.2; 25.3 | 6.1 s; 6.6 s |

The rest are heartbeats to voters and members, including attempts before their start (half), and Raft, fences and reports (an eighth each). Each pool needs one election after a cold start, so the 3,351 changes of
the manager in the third full run were not a fault.

**Cost.** A shard whose members differ synchronizes one commit later.

**Test.** `ColdStartCost.EqualReplicasDoNotSynchronizeAfterAKill`, and `ColdStartInAnUpgrade.ComparesDigestsOnlyAfterAReboot` for the gate.
