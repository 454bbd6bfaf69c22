# Scenarios written after the tuning

The shaper and the market were tuned on `tests/scenarios/slo`, so those results could be specific to its fleets. A model
that wrote none of the code and did not open those files wrote the five in `tests/scenarios/independent`. They have 15 to
44 servers of five new generations, 80% of the IOPS and 78-79% of the capacity sold, 2, 3 and 5 copies, 30% and 75%
writes, and bursts. No file was changed after its first result.

## Simulated

`build/test/slo_benchmark FILE --seed N`, with seeds 1, 2 and 3 at commit 0baafea.

| Scenario | Windows per run | Missed | Longest scored request, ms | Healthy after the fault, s | Runs that pass |
|---|---:|---|---|---|---|
| `full_promise_bursts` | 126 | 2, 0, 0 | 108, 57, 40 | no fault | 2 of 3 |
| `rack_loss_mixed_copies` | 184 | 0, 0, 0 | 16, 16, 13 | 9, 10, 9 | 3 of 3 |
| `noisy_slow_disk` | 112 | 0, 0, 0 | 65, 169, 45 | 11, over 56, 18 | 2 of 3 |
| `three_racks_server_kill` | 78 | 0, 0, 0 | 19, 42, 48 | over 47 in each | 0 of 3 |

That is 1,498 of 1,500 windows, or 99.87%, against a goal of 99.99%. No 10 ms pool missed a window, including the one
with all its traffic on 1% of its data. The two noisy tenants got 3.3 to 7.9 times their promise.

A change to the code changes what a seed does, so runs at other commits are further samples:

| Build | Scenario, seed | Missed | Healthy after the fault, s |
|---|---|---:|---|
| Shortly before 790bd9c | `full_promise_bursts`, 1 | 1 | no fault |
| | `rack_loss_mixed_copies`, 1 | 0 | 10 |
| | `noisy_slow_disk`, 1 | 0 | 14 |
| | `three_racks_server_kill`, 1 | 0 | over 47 |
| 6d4e773 | `noisy_slow_disk`, 2 | 2, in the 16 s after the fault | 13 |
| | `three_racks_server_kill`, 1 and 2 | 0, 0 | 7, over 47 |

## The misses

**Large requests at the edge of the budget.** Every miss in `full_promise_bursts` is in a 530 IOPS, 30 ms pool that
bursts to 98.6% of its budget, with 5% of its requests at 128 KiB (8 units). Its p99 is 14 to 17 ms against a predicted
12.6 ms. `predict_p99` models a queue of one-unit requests, which is the probable cause. With bursts to 87%, one run
missed no window.

**Three racks: the copies return, but not the grants.** The repair ended with reduced grants for some shards of a pool,
which stayed degraded although it met its p99. A third of all grants is 10,764 IOPS and 2,357 MiB. The three-copy pools'
part, 8,314 IOPS and 1,904 MiB, cannot leave the rack. The killed server is random, and differs between builds for one seed:

| Killed server, IOPS | The rack's repair limits, IOPS and MiB | Holds a third | Holds the three-copy part |
|---:|---|---|---|
| 1,400 | 11,858 and 2,603 | yes | yes |
| 2,400 | 10,878 and 2,509 | yes, by 1% | yes |
| 3,600 | 9,702 and 2,321 | no | yes |

`plan_evictions` counted room in other racks as a destination for three-copy replicas, so it requested moves that their
managers could not make. Grants now carry `copy_count`, and a victim with a copy in every rack needs room in its own
rack. Simulated, one run per seed, with no missed window; seconds from the fault until healthy, and in parentheses the
killed server's IOPS where the output names it:

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | Heal |
|---|---|---|---|---|---|---|---|---|
| 87b618a | 7 | over 47 (2,400) | over 47 (2,400) | 7 | over 47 (1,400) | 7 | over 47 (2,400) | 3 of 7 |
| With `copy_count` | 9 (2,400) | 7 | over 47 (3,600) | 7 | 7 | 9 (1,400) | 7 | 6 of 7 |

The columns are not pairs, because the builds kill different servers. The change was not run on real processes.

The loss of the 3,600 IOPS server still leaves pools degraded, one with 10 of 45 shards below the target. The status is
true, but the totals permit a full repair: at least 1,062 IOPS of two-copy replicas would have to end up in the other
racks. Why the evictions do not reach that within 47 s is unknown. An earlier suspect, that a reduced grant was raised
at growth priority, was removed in 3edf258, which both builds include.

**A slow disk beside noisy tenants.** Three of five runs pass. In one, a pool still had a replica on the disk after 56 s,
with no missed window. The cause is unknown: the benchmark did not yet print warnings, and the run with them took another
course. That run missed two windows during the evacuation, while the noisy tenants kept the oldest disks 93-97% busy.

## Real processes

One run each, with disks on tmpfs, on a shared 32-core host at a load average of 50 to 125. The host was the limit, so
these runs test the safety gates and the repair, not latency. No run read wrong data, overcommitted a server, leaked a
grant or crashed, and all data read back after every process was killed.

| Scenario | Repair | Attainment | Result |
|---|---|---:|---|
| `maintenance_mix`, at 10% load | 264 moves; healthy 28 s after the last event | 0.86 | Passes. The five-copy pool's writes waited 15.4 s for the stopped rack, and none failed. |
| `three_racks_server_kill` | Redundant after 27 s; 3 shards kept reduced grants | 0.00 | Gates hold; fails on latency and healing. |
| `noisy_slow_disk` | The disk was emptied in 58 moves, the first after 7.8 s | 0.03 | Fails on latency and healing, and fails the gate "no read fails". |

The 299 failed requests (76 reads) all belong to the tenant with 1 MiB requests, which offers 256 times its promise. It
keeps 1,024 requests queued and got 9.6 MiB/s, 1.8 times its promise, so its queue needs 107 s to empty. The load
generator counts what is unanswered 45 s after the load as failed, and it did wait that long. It does not count NBD
errors apart, so this run cannot exclude them.

## A wrong guess

The first draft took `rate_fraction` for a share of the budget, but it counts requests. Two groups of pools therefore
offered 116% and 145% of their budgets. The files were corrected before any result, but a run of the draft was at first
reported as a miss of the shaper. Only the pools above their budget had missed windows in it. It also left a replica on
the slow disk.
