# The data path

## Problem

A 10 s window at p99 tolerates 0.1 s of stall. In our peer measurements (real processes), one paused server stalled
Ceph's clients for 26 s and Vitastor's for 14 s. A write must also be on `copies` racks before it is acknowledged, and
reads must be linearizable. So the I/O path can contain no failover.

## Options for the protocol

Compared on paper, except where a figure is given.

| Option | Result |
|---|---|
| Raft or primary-backup per shard | A silent primary stalls I/O until it is detected (14 to 27 s in the peers). It adds a hop, and a majority commit stores too few copies. |
| Leaderless quorum registers | No failover, but two round trips per write, no safe partial-block write, and an unacknowledged write can appear at any later time. |
| Read leases instead of version probes | Saves one small message per read, but safety then depends on clocks, and a takeover must wait. |
| Acknowledge on two copies while one is down | What most peers do. It breaks the first promise. |
| **The gateway orders the I/O; a standby takes the writes of a late replica** | One round trip. A paused member costs one hedge delay: a write and a read together stay below 20 ms in `DataPath.AnyPausedMemberCostsOnlyAHedge` (simulated). |

A randomized model of the chosen protocol, for one block and three copies, found no violation in 3 million runs
(33 million operations) and found one when any of nine rules was removed. Its first version let non-owners read with a
plain write-back, which was not linearizable.

## Where the implementation departs from that model

These were decided by counterexample on paper, before the code existed.

**Fences and configs are not durable.** The model stores the epoch on disk, which costs a device write per member for
each attach, handover and config change. But a disk may be old, so a restarted member needs a new config anyway. With
the member's incarnation in the config and the config number in the epoch, nothing that a member forgets can matter. An
epoch then fits in 64 bits, without the gateway's identifier.

**A conflict check per block replaces conditional renewal.** The model lets an owner resend its writes under a new
config only if no other owner came between. Volatile fences cannot prove that after a power loss of all members, or
after any restart with one copy, so each of those would close the tenant's connections. The implementation instead reads
the versions of the interrupted writes. It gives up only if another owner stored different contents in the same block.

**One pull replaces four transfers.** Backfill, catch-up, the restart merge and the standby's hand-off all mean "raise
my versions to those of a quorum, under this config". The standby drops its data only under the config that records the
convergence. Dropping earlier has a race: a reader sees the replica before the hand-off and the standby after it. This
also removed version-only index entries. The cost is that a restarted replica counts for reads only after it has copied
the data that it missed, and not just the versions.

**Tombstones are never dropped.** Dropping them after convergence is unsafe with old disks: a replica rolled back to
before a trim would hold the only version of the block, and would restore the trimmed data everywhere. A tombstone costs
at most one index entry per block of the volume.

**No last-resort reads.** One replica and the standby intersect every write quorum, but not a majority that stored a
value again while no write quorum was reachable. Such reads would not be linearizable, and they are not promised.

## Unacknowledged writes of a former owner

Storing every block of an earlier epoch again on its first read costs four device units instead of one. The watermark
limits that to the tail. The difficult case is a member that misses the fence and holds a tail that nobody has seen.

| Option | Result |
|---|---|
| The member discards its tail and merges again | Loses data. If a replica and the standby both overwrote an acknowledged version and both discard, a merge from "all but one" can miss its last copy. |
| A watermark per member | With one sealed and one unsealed member, a reader cannot tell a void version from a committed one. Sync also spreads void versions. |
| Members store the old contents under a reserved version | Two members that see different quorums give one version different contents. |
| **A durable list of void version ranges** | Versions never decrease. The list grows only when a fence misses a member, and is dropped by the next fence that reaches all. |

With the list, 100 reads after a gateway restart with a member down cost 100 device units and no write
(`DataPath.ReadAfterGatewayRestartWithMemberDownWritesNothing`, simulated).

A void version has overwritten whatever its holder had. If the other reachable members cannot show what that was, the
choice is between failing the read and returning the void version. We return it: the write was never acknowledged, so
its late appearance is linearizable, and reads stay available with a majority.

At first only a majority without void versions could show the old contents. We expected the fallback to need three
overlapping faults. That was wrong: the history check on real processes reached it with a gateway crash and two
consecutive rack partitions ([history-check.md](history-check.md)). One replica and the standby intersect every write
quorum, but not a tail that was stored again on a majority only. The commit state now records the highest such version
(`incomplete_through`), so those two members suffice unless one exists since the last convergence. The fallback remains
for a shard without a reachable, current standby.
