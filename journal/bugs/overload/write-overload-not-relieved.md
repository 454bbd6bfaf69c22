# An overload by writes was no longer relieved

**Symptom.** In `tests/scenarios/write_cost.json`, simulated, up to 27 of 30 windows were missed, and requests took up to 43 s. Before the
[undo space](../../reserved-space.md), the [overhead moves](../../write-overhead.md) ended the misses after 5 to 9 windows.

**Cause.** The queue of a saturated, sold-out disk used up its undo space, so it refused pipelined writes. The gateway took each refusal for a failure and
wrote to the standby. The replica then had to fetch those writes, and standby data took further undo space. One run had 365,000 refusals and 387 hand-offs.

**Fix.** The refusal is back-pressure, with its own status `kTailTooLong`. The gateway uses no standby for it, and halves the tail limit of that volume and shard. Each
commit raises the limit by its reciprocal.

| Simulated, the two worst of six seeds | Missed windows of 30 | Longest request, s |
|---|---|---|
| Before | 27, 25 | 28, 43 |
| Unlimited undo space (unsafe) | 5, 9 | 2.5, 2.8 |
| The replica reserves the space after its queue, with its latest watermark | 6, 12 | 2.6, 17 |
| Only no failover | 7, 9 | 6.9, 6.6 |
| Only the adaptive tail limit | 10, 12 | 6.4, 14 |
| **Both** | **5, 5** (all six seeds) | 3.7, 4.6 |
| Both, and the late reservation | 5, 7 | 2.7, 3.0 |

A repetition of the refused write as soon as it is the oldest had not been enough: it left 8 to 27 missed windows.
A store whose index is short still answers `kNoSpace`, and the standby takes that write.

**Tests.** `write_overload_is_relieved`, `ReplicaWithoutUndoSpaceSlowsTheWritesAndMissesNone`.
