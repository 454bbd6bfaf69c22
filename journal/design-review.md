# Which special cases to delete

## Problem

Version 0.4.1 had 365 bug entries, and many fixes had added a mechanism that caused the next bug. A review of c05999b, by reading only, classified the entries by title.

| Mechanism | Bugs | Mechanism | Bugs |
|---|---|---|---|
| Administration, CLI, HTTP | 46 | Overload and pacing | 22 |
| Group rebuilds, removals, stale layouts | 44 | Mixed versions | 20 |
| Status, SLO evidence, dashboard | 38 | Corruption and the store | 19 |
| Reboots, old disks, clones | 37 | The delete guard | 16 |
| Placement, moves, voters | 33 | Space accounting | 16 |
| Failed writes and takeovers | 30 | Credentials | 14 |
| Closed connections | 26 | Checkers | 4 |

Rebuilds, old disks, failed writes and closed connections had 38% of the bugs, and most of those that lost data. The 17 modules had no cycle. The state was the problem:
`Member` had 40 fields and an implicit lifecycle, a write could wait at nine stages, and `src/client` had no assertion.

## Proposals, and what became of each

| Proposal | Outcome |
|---|---|
| Exchange protocol versions, and delete the code for old peers (about 1,950 lines, 440 in `src/`) | [Done](versions.md). The upgrade to 0.5.0 takes one stop of the cluster. |
| Make a lost majority an explicit operation | [Done](explicit-recovery.md), as `cluster recover` |
| Make the settlement a pure function, and reserve undo space | Done: [the plan](settlement-plan.md) and [the space](reserved-space.md) |
| Give `Member` an explicit state | Done, as an enumeration. The variant with messages in and actions out was not built. |
| Trust a rebooted disk unless evidence shows that it is old, which would delete levels and read-only epochs | Rejected as a default, because a restored host would lose acknowledged writes. It is [an option](host-record.md). |
| One request object and one admission stage in the gateway | [Done](request-path.md) |
| One process per host, with a thread per disk | Rejected. Servers [declare their host](hosts.md) instead. |
| Replace the delete guard by a deferred deletion | `--retain` was added, and the guard stays. |
| Rename overloaded nouns | In part. `RollbackDetector` is new; "seal", "tail", "settle" and "confirm" remain, and the manual defines them. |

## Wrong guesses

- The review expected little speed from flattening the request path, because 57% of a gateway's time was in `sendmsg`. [Prototypes](speed-prototypes.md) without coroutines gained 20% to 56%.
- The deletions were expected to shrink `replication`, `pool` and `server`. All three grew: the explicit recovery, the host record and the reservations are larger than what they replaced, and snapshots came on top.
