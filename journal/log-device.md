# A log device

Continues [store-cells](store-cells.md) and [sold-write-cost](sold-write-cost.md). Figures are **simulated**, one run each. Log devices are emulated with
1% of the disk's size and the same speed.

## Problem

A full disk writes each block twice, to its log and then to its home, so the default cost sells 46% of the nominal IOPS. At 79% of them, `mixed_sizes` scored
0.645, and its repair never ended.

## Options

| Option | Assessment |
|---|---|
| A write-back cache below the store | Not built. It needs a second journal and recovery, and hints that keep the log's dead blocks and tails off the disk. |
| The whole journal on the log device | Not built. Full pages cost the disk 0.03 to 0.04 units per write, and the ring would tie the log's size to the disk's. |
| **The log device extends the address space** | Chosen. The index names its blocks like any others, so commits, write-backs and replay are unchanged. |

Recovery scans the whole log, which is therefore limited to 128 MiB, twice the largest cache. A tail can then follow the data anywhere. The overwrites of
a disk with a log device always use the log, so it does not fragment below 55% full either.

The shaper gives a write within its grant a permit at once, because the disk sees that write only later, as a paced write-back. Both devices count for the health.

## Results

| 79% to 80% of the nominal IOPS sold | Without: attainment; longest request | With |
|---|---|---|
| `mixed_sizes` | 0.645; 9,977 ms; the repair does not end | **1.0**; 55 ms; repair at 1.8 times its bound |
| `mixed_small` | 0.958; 108 ms; the repair does not end | 1.0; 24 ms; 1.8 |
| `write_cost` | 0.467; 1,616 ms | 1.0; 6 ms |

**Real,** on 4 processors of a host at a load of 150: a fifth of `mixed_sizes` with all speeds divided by four and 78% sold scored 0.85 and 0.95, with longest requests
of 665 and 122 ms. Simulated, it scores 1.0. The full scenario scored **0** in three runs on 32 idle cores. Its 100 devices were on one real disk there.
On tmpfs, at 786c2b7, it scored **0.21, 0.27 and 0.13,** with longest requests of 35 to 69 s, so that was not the whole cause. That host's processors waited for their hypervisor
6% to 10% of the time, and no run without log devices was made on it. On another host with 0% to 4% steal, c3cb756 scored **0.960 and 0.981:** only the first window after the failure
had many late requests (1.1% and 0.6%), and 35% to 50% of the processors were idle. Without log devices it scored 0.41 there, at 3% to 9% steal. Why the first host stayed overloaded is not diagnosed.

docs/internals/formats.md has the units per write. The target of 1.15 is **missed for 16 KiB at any offset,** which costs 1.24: three of 16 such writes
cross a cell boundary, and an aged disk has the two cells apart.

## A lost, swapped or stale device

The label has the journal key of the latest start, so a device from another start or store is refused. One from the same start cannot be told by a label
without a further write per commit. Recovery then finds a prefix of the journal, which is what an old disk has and what the rollback detector sees. Blocks
that were in the log, or have left it since, fail their checksums and are repaired. The simulator's focus `log_devices` has these faults.

Each device decides by itself whether a read error means a bad block. Judged as one device, a log device that fails as a whole would have lost its tails
as unreadable blocks, and with them acknowledged writes.

## Wrong guesses

- **That the rule which spares free cells for the log should apply whenever overwrites use the log.** With a log device that is from the first write, so
  random first writes stopped reserving cells, and a scan cost 1.58 instead of 0.95.
- **That nothing stays in the log.** A crash leaves blocks there, and so does a link. They would have filled it for good. `LogEvacuator` moves them.
  It first failed silently under a small memory limit, because a move needs its index page until the relocation.

## The lasting overload on a host that is short of processor time

Reproduced in **simulated** time: `mixed_sizes --log-devices --environment '{"core_count": 1}'`, with the fault after 2 s. No request is late before the fault.
The start of the repair saturates the processors for a second, and the fleet then never recovers. The late writes got their permits at once and spent
0.2 to 1.2 s in the store, waiting for blocks of the log.

The shaper started a write-back at most 1 ms before the disk would be idle, and allowed only the disk's own parallelism. A thread that runs every 5 ms
thus wrote back at 40% of the disk's rate, where 70% to 90% were needed. The delayed writes were hedged and retried, which kept the processors saturated.
The lead time of write-backs now grows by twice the thread's scheduling delay, up to 20 ms. Repair and scrub keep theirs, because they can wait.

| Lead time | Late requests in the 2 s after the repair starts | In the following 11 s | Longest request |
|---|---|---|---|
| 1 ms | 17,539 | 96,000, until the load ends | 13 s |
| **Plus twice the mean scheduling delay** | 6,449 | 11 | 710 ms |
| Twice the larger of the mean and the latest | 6,724 | 8 | 716 ms |
| Four times that | 7,236 | 5 | 578 ms |

The first second remains: the configs, fences and synchronizations of the repair need more than the 15% of the processors that this scenario leaves idle.
Stalls alone (10% of the time, 10 ms each, two cores a rack) caused no lasting overload. The change has not been run on real processes on a starved host.
