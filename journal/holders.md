# Who may hold a write

## Problem

Version 0.3.0 dropped a silent standby, or the destination of a cancelled move, and kept only a flag. Recovery counted
missing members without their racks, and `server remove` let the survivors define the data. An independent check showed on
real processes:

| Script | 0.3.0 | Now (real processes, shared host, one run each) |
|---|---|---|
| Rollback after a dropped standby | 88 of 100 acknowledged writes rolled back | Reads fail until the standby returns; then 100 of 100 are right. |
| Removal of two of four racks | Writes acknowledged in two racks | 0 of 128 acknowledged |
| Restart during a disk replacement | Unreadable shards with every server up | 507 of 507 reads |
| Restart, or kill of all servers, with a rack down | Unreadable shards | 128 of 128 reads each |
| A read value on a disk that is then rolled back | The value disappears. | 2, `EIO`, 2 |

The second row had a different cause than we guessed. The removal kept `copies`; the repair that followed found two
servers, and a move took its copy count from its number of replicas.

## Model

`tests/protocol_model/shard_recovery.py` has former members, cancelled moves, racks, removals and old disks, with atomic
writes and merges. 300,000 runs (1.2 million writes, 2.4 million reads, 385,000 recoveries) had no violation. Each of five
mutations has one, at seeds 3 to 6,619. We wrote it beside the first draft of the predicate and did not extend the
message-level model of [data-path.md](data-path.md): its five fixed members cannot express these histories, and the seeded
simulator covers interleavings on the real code. The model has no learners and no values that were only read.

## Where former members go

Compared on paper.

| Option | Result |
|---|---|
| A list of their own | Unsafe beside 0.3.0. An older gateway sees a fence that reached every member and adds no seal. A later merge then brings a failed write from the former member to one replica, below the watermark, and reads alternate between two values. |
| Never drop a standby before a convergence | Writes under the converging config can still count on it, so there is no moment to drop it. |
| **A flag in the standby list** | Older code fences, seals and merges them as standbys. New code sends them no write, so they can leave with the convergence. It also replaced the separate demotion of a 2-copy standby. |

## What the predicate knows

| Option | Result |
|---|---|
| Any majority may be the only holders | Safe for values that were only read, too. But a power loss after which one rack stays down then needs an operator for each shard with a replica there. |
| Every former destination counts as a standby | Blocks a staggered power loss in which the source's and the destination's racks stay down, although no config let those two and one more replica acknowledge. |
| **Write quorums of each config, by rack; majorities only where a disk is known to be old** | Chosen. |

A rebooted survivor of a removed majority now needs `server confirm`. 0.3.0 trusted it. About 1 in 150 default seeds (4 of
600) reaches that state.

A cancelled destination keeps its capacity, which the next auction might need. Instead of releasing it, as 0.3.0 did, the
repair resumes there.

## Learners

We first took a failure of the destination, one replica and the voter quorum during a drain for impossible to serve. It is
so only from the moment at which the move may end. A learner phase moves that moment from the start of the copy to its
end, for one more config per move. Letting a member tell the gateway "I have not reported this move as synchronized" would
save the config, but needs the same extra round through the manager and a second kind of quorum.

## An election on the I/O path

A manager that was paused while moves started and ended made a few requests take 1.4 s. We suspected a config that had
reached only some members, but gateways deliver configs themselves. `ManagerPause` pauses the manager after each of the
first 12 commits of a drain, on 3, 4 and 6 racks (simulated). Five of its 36 cases had a write of 1.6 to 1.8 s, all on four
racks. The destination was in the rack of the standby and the leaving replica counts as no copy, so the shard had exactly
three racks, one of them the manager's.

| Change | Cases with a write above 100 ms |
|---|---|
| None | 5 of 36 |
| Replace a displaced standby at once, not after the move | 3 of 36 |
| Also plan it in the replica's auction, so that both join in one config | 0 of 36 |

387 further cases, a third of them with a kill, had no write above 100 ms either. On real processes, one run of the
18-server scenario with a paused manager had a longest request of 89 ms. Its attainment was 0.86, on a shared host with a
load of about 100 on 32 cores; we did not separate the host's share of those misses.

Without a further rack the planner adds no standby. A destination on the very server of its rack's standby then still
leaves a gap of one auction.

## Rebooted replicas without a voter quorum

[resumption.md](resumption.md) continues from this state. They wait for a manager, even where they are a recovery quorum, and no proof covers all such cases. Two designs exist on
paper. Both need a member to store a config before it answers a synchronization under it.

| Design | Cost |
|---|---|
| Reads without an owner from members that are not admitted, and so cannot change | A second read path. A block whose highest version is unsettled and on no majority still fails. |
| A durable boot count in the epoch, so that a member resumes above all that it may have granted | An old disk rolls the count back, so two fences must share two members. |

## A standby that never voted

In simulated seed 92402250, four replicas converged without a standby. One was removed, the others rebooted, and a lower
copy count added a standby. Recovery assumed that it might have voted, and waited for `server confirm`. A config now records
a convergence without a standby. The seed's schedule differs on the changed code, so the cause was confirmed with a temporary
equivalent of the rule on the failing build, and a unit test covers the field.
