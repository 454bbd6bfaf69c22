# Cells: a write cost that does not depend on fill or age

Continues [store-write-cost](store-write-cost.md) and [slo-causes](slo-causes.md). Figures are **simulated**, one run each, in device units
per request, with incompressible data and uniform addresses. Unless stated they are from `store_benchmark units` on 128 MiB and 2,700 IOPS.
*Mixed* is 58% 4 KiB, 12% 8 KiB, 18% 16 KiB, 7% 32 KiB and 5% 64 KiB, at any offset. docs/internals/formats.md has the current table.

## Problem

A full store wrote back only small overwrites, and only while its free space was contiguous. Nothing kept it so. Larger writes, 4 KiB-only
traffic and first writes in random order all fragmented it for good, and a 64 KiB request then took up to 16 operations.

## Options

| Option | Assessment |
|---|---|
| Write back up to 64 KiB, and change nothing else | The trial of slo-causes. It keeps a layout but creates none: data that was first written at random stays scattered. |
| Fixed cells and a circular log, as a new format | Not built. A fixed address cannot leave a replaced block where it is, a sparse volume would take 16 times its size, and a full old disk has no room for the conversion. |
| **Cells as a placement policy** | Chosen. The index still names every address, so a block may be anywhere, and recovery is unchanged. |
| Cells of 16 KiB | Not built. They suit aligned 16 KiB writes and the pieces of a repair, but one at any offset would cost about 2.9 (calculated). |

The chosen design has the cost of the fixed one, because its log and its write-backs make the same requests. So the two were no real trade-off. It
pays about 0.02 units for each relocation record. The last commit with the old policies is 48a5c99c.

The free space map tells *holes* from whole free cells. The log takes only whole cells, and all its blocks leave again, so it needs no region of its own.
A log device would replace these cells, and leave the write-backs as they are.

## What each change gained

| Change | Before | After |
|---|---|---|
| Cells, log and homes, against the old store; mixed, 87% full, aged | 2.75 per write and 2.39 per read, at 700 requests a second | 2.18 and 1.21, at 1,100 |
| A first write goes straight to its home while the log is full, instead of becoming a stray. Also: a relocation in flight counts as done. | 2.49 and 2.35; p99 294 ms | 2.15 and 1.22; 2.4 ms |
| A whole cell uses the log if no cell is free, and one stray no longer makes strays of its neighbors; 16 KiB in overload | Scan cost 1.09 | 0.96 |
| The log splits a commit over two areas instead of writing a tail slot; 64 KiB at any offset | 8.91 | 8.32 |
| Paced write-backs start at half of the free cells and urgent ones at twice, instead of 3/4 and 1; mixed at 96% of the capacity | p99 26 ms | 2.4 ms |
| A commit that lacks blocks waits for write-backs instead of dropping their homes; aligned 64 KiB, 64 MiB at 95% | 8.5 | Below 4.6 |

## Wrong guesses

- **Evicting once-written blocks first,** as the old cache did. Each block that stays pins a whole cell of the log. The mixed p99 rose from 2.4 to
  16 ms. Plain LRU costs a workload with 90% of its writes on 5% of the blocks 1.22 units, where cold separation stayed below 1.2.
- **Making commits wait for the log from 55% full.** It is simpler, but `write_cost`, which sells at a cost of 1, then missed all 30 windows with
  requests of 34 s. Between 55% and 70% a saturated device therefore makes strays, and the scenario recovers by its fourth window.
- **Homes for first writes on an empty device.** The cache then hid damage from five tests that read a block right after writing it. The first 0.4%
  of a device are now strays, which also leaves small benchmarks as they were.
- **Strays are harmless.** Each that takes another block's place makes that block a stray, and the tail areas for strays hold further places. Reservations
  stop this chain.

## What it costs

- **Half-empty devices still fragment.** Their overwrites cost 1.03 because they are not written back, and we found no way to have both. A
  64 KiB read there takes 16 operations after uniform 4 KiB writes, until the device is idle for 30 s or reaches 55%.
- **First writes** of 4 KiB cost as much as overwrites of a full device, once. A lone 16 KiB piece of a repair costs 2 instead of 1.25, because its tail
  cannot follow it: the next piece needs that block. A commit without a tail would save this, and was not built.
- **Packed blocks are gone.** They gave compressible 4 KiB writes a cost of 1.04 on a full device, but only by leaving each block where it fell.
- **Aligned 64 KiB** costs 1.155 per unit in saturation and 1.22 singly; the target was 1.15. A tail can follow a cell only if the next one is free too,
  and the conservation law of [store-layout](store-layout.md) holds for cells as for blocks.
- **Retained blocks** break the bound for writes of several blocks. With a tenth of the blocks displaced, 16 KiB costs 2.69 and 256 KiB 2.0 per unit.

## In a cluster

`run_generated.py --first-seed 5000 --count 20 --traits full aged uniform full_promise`, at the default write cost: 80% sold, which is 45% nominally.

| Store | Seeds 5000 to 5008: missed of 552 | All 20: missed of 1,232 |
|---|---|---|
| Cells | 53, all during a repair | Not run |
| The same, and the log keeps its cells | 0 | 4; longest request 262 ms; repair at 2.5 times its bound (median) |

One store never showed this fault. The scattered writes to a standby are first writes, and each reserved a whole cell. Within seconds a disk with 10,000
unused blocks had 335 in free cells. The log's limit fell with them, and the excess went to the device at once, without permits.

| Seeds 5000 and 5005 without aging, each change added to the last | Missed of 112 |
|---|---|
| Before | 38 |
| Short writes reserve a cell only while half of the unused space is free cells | 10 |
| Only copies are exempt; empty reservations expire; strays spare the holes of the log; urgent write-backs are limited to the device's parallelism | 0 |

Fleets that sell at a cost of 1 are not helped, and some are worse: a disk now always pays for the write-back that it used to skip by fragmenting.

| 80% sold nominally, missed windows | Old store | Cells |
|---|---|---|
| `self_fragmentation`, of 60 | 52; at 48% sold, 28 | 19; at 48% sold, 0 |
| `mixed_small`, of 95 | 8 to 37 | 46 |
| `write_cost`, of 30 | 5 to 13 | 17 to 19 |


## Oversold fleets

The table above predates the shaper's fix that keeps repairs from overtaking write-backs. The trials below start from aefa8277, which has it. They
sell 80% at a cost of 1, and count missed windows. Seeds 6002, 6015 and 6036 are from `run_generated.py --nominal`, full but not aged. An earlier
build missed 36, 37 and 22 of their windows. A dash was not run.

| Trial | `write_cost`, of 30 | `mixed_small`, of 95 | 6002, of 48 | 6015, of 52 | 6036, of 64 |
|---|---|---|---|---|---|
| Unchanged: commits wait for the log from 70% full | 16 | 43 | 10 | 26 | 7 |
| **Commits wait from 85% full (chosen)** | 16 | 4 | 10 | 26 | 7 |
| The same, without the shaper's fix (6cfd1227) | 16 | 57 | 16 | 8 | 7 |
| Commits wait from 92% full | 13 | - | - | - | - |
| Strays at any fill while the log is full | 18 | 4 | 10 | 26 | 7 |
| The same, with a log of half the size | 17 | 28 | 29 | 17 | 12 |
| Strays at any fill, and paced write-backs from 3/4 of the free cells | 18 | 2 | 8 | - | - |
| Strays at any fill, and no defragmentation under load | 15 | 3 | - | - | - |
| No overwrite uses the log, and no defragmentation under load | 14 | 20 | 25 | 11 | 11 |
| Only: overwrites above 16 KiB are strays | - | 41 | 10 | 29 | 6 |
| Only: no defragmentation under load | 14 | 44 | 4 | 28 | - |
| Only: paced write-backs from 5/4 of the free cells instead of 1/2 | 12 | 37 | 8 | 24 | 7 |

A server at `--write-cost 1` therefore makes strays up to 85% full while its log is full. Any other cost keeps 70%. With seeds 1 to 3,
`mixed_small` goes from 43, 11 and 50 missed windows to 4, 4 and 6, and its longest request from 1,328 ms to 155 ms. `self_fragmentation` misses
4 of 60 either way. No run was long enough to show what the additional strays cost a disk that stays saturated for hours.

- **Strays at any fill were a wrong guess.** They shorten the longest request of `write_cost` from 1,616 ms to 657 ms, but the scenario then never
  recovers: its last window has 4 misses instead of 0. With a threshold of 92% it has 2.
- **`write_cost` stays worse** than with the old store, which missed 5 to 13 windows. No trial reached 5.
- **Seed 6015 has writes that time out after 25 s,** with "no write quorum", in shards whose replica is being replaced after a silent rack
  failure. The chosen change does not affect that. They disappear with a log of half the size or without a log, where the longest request takes
  78 ms and 63 ms, and also without the shaper's fix (81 ms). So continuous write-backs probably starve the repair, which copies only 8% of
  the lost bytes in the run. Why writes then lack a quorum is not known, and this is not fixed.

### The cause of `write_cost`

Its large disks are 53% to 60% full. They passed 55% as replicas arrived, and their write-backs then took the idle time that the moves needed to relieve the
small disks. The trials above had missed that, because they changed the nearly full disks too. Missed windows, by seed:

| Trial | `write_cost`, of 30 | Seed 6070, of 68 | `mixed_small`, of 95 |
|---|---|---|---|
| Unchanged | 21, 6, 15 | 30, 35, 17 | 4 |
| Write-backs yield to repair below 85% full | 7, 5, 6 | 45 | 54 |
| The same below 70% | 7, 5, 6 | 37 | 1 |
| **An oversold disk logs no overwrite below 70% full** | 5, 4, 6 | 3, 5, 11 | 1 |

The remaining misses are in the first window, as with the old store: the small disks are 99% full, and need 106% of their time until replicas leave.
The price is that such disks fragment up to 70% full instead of 55%.

Of the generated seeds 6000 to 6095 with `--nominal`, 21 are full but not aged. They missed 100 of 1,200 windows before this change, and 84 with it and the
next one, in a build in which urgent repairs also alternate with write-backs. In that build, seed 6070 missed 35 again and `mixed_small` 37, whose repair now
advances at the tenants' expense. Without the next change they missed 41 each. Single runs of such overloaded fleets differ by a factor of two or three.

## Repair pieces without a tail

A disk below 1,333 IOPS is repaired in pieces of 16 KiB, which cost 2 units each: the data at its home, and a tail slot. A commit that has only such pieces now
writes its data, returns its permits and completes with the next tail. Up to six share one.

| Rack repair over its bound, generated scenarios with `--repair-only` | Before | After |
|---|---|---|
| Also for whole cells; 8 scenarios, median | 1.70 | 1.57, and 2.39 instead of 1.89 in one |
| **Only for parts of cells;** 32 scenarios, median | 1.85 | 1.62 |
| The same: missed windows of 2,088 | 5 | 8 |

Whole cells need their tail slot, which announces the areas for the inline tails of the next ones. Two of the 32 runs had a request of 0.6 and 0.9 s, and none did
before. No store operation took over 60 ms in either, and the one that we traced began just after a new manager's first moves. The cause is not known.

## Reads of half-empty disks

Below 55% full, a 64 KiB read still takes up to 16 operations after uniform 4 KiB writes, unless the disk has a log device or is idle for 30 s. Writing back at any fill
would fix that, and raise a single 4 KiB write from 1.03 units to about 2. It was not changed.
