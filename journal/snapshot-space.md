# The space of snapshots

## Problem

A snapshot grows with the tenant's writes, long after it was admitted. Its space must be granted (promise 3), must not take what other
volumes have reserved, and must run out with an error and never with a lost snapshot or a blocked read. The data path adds a constraint:
it preserves a block *after* the write is acknowledged, so the write to a slot cannot be refused.

## Decision

**A shard's allowance is one more dimension of its grants. Members count, the manager resizes, and the gateway stops new writes.**
[docs/internals/space.md](../docs/internals/space.md#snapshots) has the rules. Repairs, moves, rebuilds and the ledger carry the new
dimension as they carry IOPS, and a grant that cannot grow moves as it does for a raised target.

| Question | Choice | Rejected, and why |
|---|---|---|
| Where does the space come from? | Beyond the pool's capacity. | The design first took unallocated capacity. `volume create` would then fail in a pool that shows free capacity, or wait for an auction. On a sold-out fleet, the operator now lowers `--capacity` instead. |
| May slots use the unwritten part of volumes? | No. | That needs no count at the gate and absorbs bursts, but the first write to a volume *without* snapshots could then fail. |
| Who stops a write? | The gateway, before the write has a version, on a flag in any replica's reply. | A refusing replica makes the gateway fail over to the standby, whose synchronization then fills that replica anyway. The refused write also holds the watermark and the queue for 25 s, and with them the deletion that would free space. |
| How is the count kept? | From the leaf summaries, 50 ms after a write to a slot. Until then each such write counts as new data. | A counter in the store must know `slot_blocks` during replay, and needs a checkpoint field. |
| How large is the headroom? | From the target: 30 s of its writes, at least 2% and 16 MiB, at most the volumes' size. | The growth of the last ten minutes is state that a new manager lacks, and is 0 when a burst begins. |
| What does the ledger check? | Only capacity. | As ordinary growth, an allowance would be refused for IOPS, latency or a pending repair: exactly during a rack failure. |
| May it borrow the reserve for repairs? | No. | On a full fleet, snapshots would take the reserve of every server. |
| What bounds the use beyond the limit? | Nothing has to. Without a new snapshot, each block is preserved at most once more. | A second, hard limit. |
| Who expires a snapshot? | Only the manager, one at a time, after the running cleanups. | An owner that expires without a manager needs holds in every control block. Holds are now one bit in the catalog. The price: without a manager, writes fail after the headroom even if a snapshot is expendable. |

A leaving replica does not stop writes, because a move of 56 GiB outlasts the headroom. It overflows into its server's ungranted space,
which the ledger does not sell while it is in use.

A recovery that gives up known writes expires the snapshots of that shard's volumes. A survivor can have a write without the entry that
preserved its block, and a read would then return a later snapshot's entry. If the plan only warns of a move that no survivor knows of, the
snapshots stay: that warning accompanies every loss of two racks, and would cost every snapshot although nothing is lost.

**A wrong guess: that a replica's repair amounts should always cover the present slots.** That is right for a replacement. For a replica
whose allowance was refused, it turned the move into a reduced repair. The auction found that the slots alone fit in place, so nothing moved,
while the ledger kept refusing the whole allowance. Writes failed beside three empty servers.

## Figures

Simulated, with a runner that does no I/O: the first creation in a volume takes 19 ms instead of 11, because it waits for the allowances.
One creation, deletion and cleanup makes six servers send 165 KB instead of 62 KB, since the allowances come and go. With 255 other
snapshots it is 464 KB instead of 444 KB.

A control block, 4 KiB per volume and shard, is not counted. It stays in the undo allowance.

Real processes, from `bench/measure_snapshots.py`: the test build, sparse disks, and all processes on four cores of a host with a load average
above 100. Creations run under 1,000 verified requests a second, and include about 27 ms for starting the command.

| Case | Target | Result |
|---|---|---|
| `snapshot create`, 100 GiB in 1 shard | 100 ms | Median 69 ms, at most 117; no missed window at a p99 of 50 ms |
| 40 TB in 136 shards, 12 servers | 2 s | The first 331 ms, later ones 120; no missed window |
| 40 TB in 1,356 shards, 92 servers | 2 s | The first 2.9 s, later ones 0.5 s. Three missed windows: the load's write p99 was 369 ms. |
| Overwrites of preserved blocks, 256 snapshots against none | 5% | 8,182 against 7,765 IOPS, and 134 against 130 us of CPU; passes vary by 20% |
| Reads | 5% | 14,883 against 15,154 IOPS, and 62 against 63 us |
| First overwrites | | Half the IOPS, and 1.6 to 2 times the CPU |
| Listing 1 GiB of changes in 1 TiB | 2 s | 0.25 s for writes of 64 KiB, and 0.5 s for 4 KiB |

- **A volume's first snapshot waits for its allowances:** one commit per 16 shards, and then the awards. Sending the awards from the pass that
  commits the allowance, instead of the next one, took an idle volume of 1,356 shards from 2.0 to 2.9 s to 1.7 to 2.4 s (four creations
  each, in one run). The 85 serial commits remain. An allowance per volume in the catalog would need one.
- **Every write to a volume with snapshots asks for the version that it replaced.** That took three index lookups, and 11% more CPU in all
  (114 against 103 us). It now takes one. The host's noise exceeds the remaining difference.
