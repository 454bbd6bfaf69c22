# Pacing the configs that follow the failure or return of a rack

Continues [busy-links-and-repair-bursts](busy-links-and-repair-bursts.md). Unless marked, figures are **measured on real processes on a shared machine**, one run per cell. Its other
users changed our processor time per request by up to two times between runs, so only neighbouring cells compare. *A quarter* is `thousand_servers` with 250 servers and 62 pools on 8 CPUs,
with the periods of a large fleet, the host records on tmpfs, and the count of failed servers multiplied by four. It exaggerates the burst of one pool fourfold.

## Problem

`thousand_servers` was rarely healthy within 45 s of the kill, and a flapping rack scored 0.6 on busy hosts. Both have one cause: each event makes every pool change the configs of all affected shards at once.
A config costs a commit, a synchronization and a fence per volume, about 15 ms of processor time in all.

**What the last pools waited for.** Not for their copies: the moves ended 22 s after the kill. But a pool is degraded for as long as its last 30 s miss the p99, and the last bursts came 19 to 21 s after
the kill. A manager notices a member's silence up to 8 s late in a large fleet, and then adds 5 s of grace and up to 7.5 s of spread. In one run, four pools started 75 moves at that time, 49% and 61% of the requests
of two seconds were late, and 17 pools were degraded afterwards. So no faster repair could have met the limit while it made requests late.

**A flapping rack.** 24 servers in 8 racks, 70% sold, with 8,200 requests a second and targets of 10 to 25 ms, on 6 CPUs that are 78% busy. The rack is paused for 8 s in every 14 s.

| Late requests in the second of | 0.4.1 | 0.5.0 |
|---|---|---|
| The replacement of the standbys | 4% | 20% |
| The start of the moves | 14% | 14% |
| The first return | 24% | 64% |
| Attainment | 0.79 | 0.74 |

The return is the largest burst, and had no spread at all. A pause of 3 s, which starts no move, made 25% to 50% of the requests late for two seconds at the detection, and again at the return. A restart did the same.
On idle processors all versions score 1.0, and so do eight such scenarios in simulated time, which charges a config almost nothing. We found no fault in the hedges or the failover.

## Options

| Option | Result | Decision |
|---|---|---|
| A longer fixed spread | 22.5 s had given 0.89. It delays the repair on idle hosts, and keeps each pool's burst of up to 64 shards | No |
| A limit on a pool's moves in flight | On paper: a real shard copies for minutes, so the limit would serialize the copying, whose cost is not the problem | No |
| Smaller groups per auction | Not run. An auction asks 12 servers per grant up to 16 grants, and 192 at most, mostly over new connections | No |
| A start time for each shard from the present contention | On paper: one low sample releases all waiting shards at once | No |
| Turns only for the starts of repairs, three at a time, and only under contention | The flapping rack scored 0.69: the returns remained. Their burst also ends before the contention shows it | Extended |
| The number of failed servers from gossip | Gossip called the killed rack down only after about 25 s | Only as a lower bound |
| **Turns for every config that can wait, after the auction** | Below | Chosen |
| The present timer delay as the contention | One low sample released 13 to 16 repairs of a pool at once, in the quarter and in simulation | Averaged: it rises in 0.5 s and decays in 4 s |
| Heartbeats to the rest of a rack after its first silence | Pools had found the members of one rack 3 to 6 s apart, and repaired them in two waves. Now within 2 s (simulated) | Added |
| A shorter window for the p99 in the status | `healthy` promises the last 30 s | No |

A pool hands out turns in the order of the requests, at the rate that covers its affected shards in `1.5 s × contention × √servers`. The sum of all pools' rates is then the fleet's work over that time, without any
coordination. Each pool's first turn has a phase from its identifier. The pool's members in a rack are a sample of it, from which the number of failed servers is estimated.
The square root is a compromise, not a model: the work per host follows the failed *fraction*, but a larger fleet has longer grace periods and copies, beside which a longer spread costs little.

| Manager's timer delay | µs |
|---|---|
| Idle host | 70 to 90; up to 300 during the manager's own burst |
| 78% to 90% busy | 200 to 800 |
| Saturated | 800 to 2,000 |

Under contention, a pool also delays its auctions by up to 50 ms per failed server, 20 s at most. That matters only for hundreds of servers, and **has not been measured by itself.**

## Gains

| A quarter, at 80% of its rate | Late requests, 2-12 s and 12-22 s after the kill | Worst second | Attainment | Healthy after |
|---|---|---|---|---|
| Before | 3.9%, 2.8% | 20% | 0.887 | Not within 42 s |
| With turns | 0.5%, 0.4% | 3.2% | 0.987 | 27 s |

| Flapping rack, 8 CPUs, 57% busy | Before: worst second; attainment | With turns |
|---|---|---|
| Paused for 3 s in 8 s | 4.8%; 0.973 | 0.0%; 1.0 |
| Killed for 3 s in 8 s | 1.2%; 1.0 | 0.1%; 1.0 |

| At the same time, on 4 CPUs each, with the cheaper moves and the grouped host records too | 0.4.1: worst second; attainment | Now |
|---|---|---|
| Paused for 3 s in 8 s | 4.4%; 1.0 | 1.6%; 1.0 |
| Killed for 3 s in 8 s (compilers used the idle time of 0.4.1's CPUs) | 20%; 0.76 | 1.2%; 1.0 |
| Paused for 8 s in 14 s (they used that of ours) | 12%; 0.85 | 1.4%; 1.0 |

Those runs precede the average, the delay of the auctions and the heartbeats to the rack. So do three runs at full size on the quiet machine, which also have the cheaper moves: attainment rose from
0.55 to 0.73 (runs of 35 s) to 0.86, 0.95 and 0.97 (80 s), and the fleet was healthy never, after 47 s and after 48 s. The first had [a burst of gossip](bugs/overload/gossip-burst-after-a-voter-change.md).
In the others, requests were on time from 29 s after the kill on, and the status's window held the pools back.

`ConfigPacing.*` counts the configs per 100 ms in simulated time.

## Costs

- On contended hosts, the last shards lack a copy for up to 26 s longer after the failure of 40 servers, and 95 s after that of 400. A second absent member, or blocked writes, end a shard's wait.
- On idle hosts, repairs start as before. But the synchronizations after a rack's return or a standby's silence are spread over 1.3 s for 3 servers, 5 s for 40 and 15 s for 400.
- A manager's own burst can look like contention, and then delays its pool's repair by about that time.

## What stands in the way

- **Hosts without idle time.** At the full rate of the quarter, while the machine's other users left 9% of the processors idle and 1.3% of the requests were late before the failure, the first variant scored 0.58.
  Pacing only spreads the work.
- **One pool's auction** opens up to 192 connections within about 100 ms. The remaining late seconds, at 2% to 3%, are probably those, and the single low samples that the average has since removed.
- **Pools with two copies are not paced,** because one more failure would leave them a single copy.
