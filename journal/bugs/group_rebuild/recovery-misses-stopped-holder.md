# A recovery gives up the writes of a holder that is only stopped (open)

**Found** by an independent review of `cluster recover`, and reproduced on real processes.

**Steps.** A replica is down. The pool repairs onto a new server D and acknowledges a write. The two other replicas are destroyed, D is stopped, and the
first replica returns as the only survivor. It does not know of D. After the recovery, a read returns the earlier value.

| Variant | Cause in `plan_lost_state` | Proposed fix |
|---|---|---|
| D is removed too | A removed, silent server that no survivor's config names is neither listed nor fenced, and the plan does not warn. | Set `may_lack_writes`, and list and fence every removed, silent server. |
| The copies rose from 2 to 3 meanwhile | The wait for silent servers compares the lost racks with the survivor's outdated copy count. | Delete the term `lost_racks.size() < copies`. |

The replacements of `MissedRepair.*` and `LostConfig.*` stop before the plan, so they no longer check that a loss is reported. That hid the first variant.

**Test.** `test_recovery_keeps_the_writes_of_a_stopped_holder`, an expected failure in `make test-slow`.
