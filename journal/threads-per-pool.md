# A gateway thread for each pool

All figures are **measured on real processes on a shared machine**: `thousand_servers.json` scaled to 125 servers on 4 CPUs, or 250 on 8, with 16 pools per gateway. Neighbours changed the CPU time of equal runs by up to
30%, so variants ran in one fleet: on alternate gateways, or in alternating slices of 2 to 4 s. Commit 8b164cce has the counters and switches.

## Problem

On a busy host, pools were late together, also those with a 50 ms target and 46 requests a second. Most late requests had passed no hedge timer: 1.7% were late, and there were 0.02 timer steps per request.
So they had waited for the gateway's thread, not for a member.

| 5 s at 90% utilization, from scheduler events | Waits | Median, p99, longest; ms |
|---|---|---|
| Gateway threads after a wake-up | 31,600 | 0.11, 3.1, 17 |
| Gateway threads after a preemption, mostly as a send returns | 11,900 | 0.13, 3.1, 17 |
| Servers after a wake-up | 125,900 | 0.22, 3.7, 23 |

During each of the longest waits, 40 to 120 other steps ran on that CPU. The gateway's own steps are short: runs of over 1 ms were 2% of its time. A single wait is no longer than a server's. But a fair scheduler gives
each runnable thread the same share, and a thread with a large pool needs 20% to 30% of a core, against 2% for a server. In a repair, its timers ran 10 to 20 ms late on average, and its backlog reached 0.7 to 2 s.

## Options

| Threads per gateway; rack killed; separate fleets | Gateway CPU µs | Late: large, db, vm pools | Attainment of 30 s |
|---|---|---|---|
| 1 | 156 | 12%, 16%, 10.9% | 0.30 |
| 4, as before (five runs) | 179-184 | 16-20%, 12-19%, 5.3-8.1% | 0.46-0.60 |
| **16** (two runs) | 195, 205 | 25-27%, 21-22%, 0.7-1.0% | 0.66, 0.72 |

| One fleet, alternate gateways | 4 threads | 16 threads |
|---|---|---|
| Rack killed: late vm requests; their p99 | 6.9%; 278 ms | 0.31%; 33 ms |
| The same for db pools | 11.3%; 681 ms | 8.6%; 114 ms |
| The same for large pools | 14.9%; 864 ms | 15.1%; 573 ms |
| No fault, 88% utilization: late vm, db, large requests | 0.04%, 0.48%, 1.13% | 0%, 0.13%, 1.25% |

With 16 threads and a load that leaves no idle time at all, 0.34% of the vm requests were late, and over 60% of the others. An overload thus stays with the pools that need most of a processor.

| Not built | Reason |
|---|---|
| One thread, to save wake-ups | It saves 15% of the gateway's time, and makes every pool late. |
| Pack the quiet pools on one thread | Twelve of them need 10% of a core, which starves too. The router would also need the layout. |
| Any volume on any of the 16 threads | A wide pool would have 16 links to each server. A pool keeps at most four threads. |
| A higher priority, or a shorter time slice | That is the operator's decision, on a host that runs guests. |

**Cost.** About 10% of the gateway's CPU time, or 2.5% of all: colder caches and fewer shared wake-ups. Where the processors are short, the busy pools pay for that, as the first table shows. An idle thread wakes once a second.

## What stands in the way

A pool with 1,200 requests a second still has one thread, and is the first to miss its target from about 85% utilization. Only less CPU time per request, or [threads by shard](threads-per-volume.md), changes that.
