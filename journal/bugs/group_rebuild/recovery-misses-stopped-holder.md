# A recovery gives up the writes of a holder that is only stopped

**Found** by an independent review of `cluster recover`, and reproduced on real processes.

**Steps.** A replica is down. The pool repairs onto a new server D and acknowledges a write. The two other replicas are destroyed, D is stopped, and the
first replica returns as the only survivor. It does not know of D. After the recovery, a read returns the earlier value.

**Cause.** `plan_lost_state` judged by the survivor's config what the lost servers could have done, although they were able to replace that config.

| Variant | What the plan did |
|---|---|
| D is removed too | It neither listed nor fenced D, because no answer named it, and did not warn. |
| The copies rose from 2 to 3 meanwhile | It did not wait for D, because it compared the lost racks with the outdated copy count. |
| The copies fell, or no survivor has heard of D at all | It did not warn. |
| D runs with another disk, and its former one is only unmounted | It let the new disk answer for the former one. |
| Every member that the directory names is lost, and the pool has moved to D | It freed the pool's name without waiting for D. |
| A volume whose creation is not confirmed lies only on shards of which no survivor has a config | It knew of neither, and did not wait. |

The last four were found by reading the code for the same mistake.

**Fix.** One condition: the pool's group may have lost commits, and lost servers and old disks may be a majority of a shard, or no config of it survives.
Then no fact in the surviving config counts. The plan waits for every silent disk that is not removed, lists and fences every removed
one, and sets `may_lack_writes`. Gossip keeps only the ID of a removed server, so some are listed by that.

To know of every shard, the survivors store the pool's shard count, and the manager allocates no volume before they have. Without that, each loss
of the voters' majority would have to wait for every silent server. A catalog that 0.4.1 has stored has no count, and a confirmation at an
unchanged revision stores none. Such a pool therefore does wait, until its catalog next changes (`StoredShardCount.*`).

The warning now also appears after a plain loss of two of three racks, because the survivor cannot tell that from these cases. To keep it
informative, `may_lack_known_writes` says whether the surviving config alone permits a loss.

An unrelated dead server blocks only under that condition, where [no protocol can tell](../../../docs/internals/proofs.md#the-lost-servers-may-have-moved-the-shard)
that it is unrelated. It does not after the loss of exactly half of the voters, or while each shard keeps its majority. A first version omitted
the former case, which `HalfOfTheVoters.*` showed.

The replacements of `MissedRepair.*` and `LostConfig.*` had stopped before the plan, so they no longer checked that a loss is reported. That hid the first variant.

**Tests.** `StoppedHolder.*`, `VolumeOnNewShards.*`, `MissedRepair.*`, `LostConfig.*` and `test_recovery_keeps_the_writes_of_a_stopped_holder`.
