# The missed windows at the default write cost

Continues [slo-causes](slo-causes.md), [jitter](jitter.md) and [repair-pacing](repair-pacing.md). All figures are **simulated**, one run per cell, from
`bench/slo/run_generated.py`'s scenarios with the seed given. The seeds were chosen because they missed, so they overstate both the misses and the gains.
A missed window is often decided by five requests, so the count of late requests is the steadier measure. Commit 404bfe32 has the switches of the
trials, and a trace of each late request: when it was sent to each member, arrived, got its permit, was done and was answered.

## Problem

Seeds 90000 to 90179 scored 0.9916. Of 46 rack failures that we traced, 13 missed a window; none of the 14 other faults among seeds 90000 to 90022 did.
Apart from 90061, nearly all misses were in 10 ms pools, between the fault and the end of the repair.

| Cause, by missed windows | Seeds | Remedy |
|---|---|---|
| A noisy tenant gets its budget once per gateway, and saturates every disk | 90061 (29) | One budget per pool |
| A delayed packet, and no duplicate in time | 90030, 90062, 90064, 90093, 90115, 90116 (18, with the next row) | Pings |
| The first request after a new config waits for the fence | The same, most with many gateways | Early renewal |
| A queue on the gateway's link, which hedges lengthen | 90007, 90025, 90045, 90052, 90088, 90102 (about 12) | [Link rates](link-rates.md); pacing of bursts |

## Each change by itself

Seeds 90030, 90049, 90062, 90064, 90093, 90115 and 90116: a rack fails, and 1% of the packets are up to 20 ms late. Of 496 windows, without link rates.

| Change | Missed | Late requests | Repair over its bound: median, worst |
|---|---|---|---|
| None | 18 | 1,278 | 4.7, 5.3 |
| Only early renewal | 9 | 1,023 | 5.1, 6.4 |
| Only duplicates after 2 ms without any reply, also after a standby's refusal | 12 | 878 | 5.0, 6.7 |
| Only the pacer's minimum of four probes | 15 | 1,281 | 2.2, 3.0 |
| All three, and repair in whole cells | 10 | 710 | 2.1, 2.9 |
| The same with a hedge credit of 50% | 8 | 725 | 2.1, 2.9 |
| The same with **pings** instead, for one silent link | 1 | 703 | 2.3, 2.9 |
| Pings, and a duplicate for any number of silent links, even if a hedge is possible | 6 | 585 | 2.1, 2.8 |

With up to two silent links, six of these seeds had 341 late requests, against 565 with one and 563 with any number. That was chosen.
With link rates and one budget per pool as well, the six that were run again missed nothing, with 282 late requests.

**Duplicates were not sent, for three reasons.** Any reply on a link ended its silence, although later requests were still blocked. The second attempt came
at twice the hedge delay, which is the target. And most often the credit was gone: during a repair the devices are slow, and hedges for them had spent it.
Our first guess, earlier timers, fixed only the first two. A ping separates the cases, because it passes no device. A duplicate for a silent link now has
its own credit, and none is sent to a device that is merely slow. It costs a ping for each request that is later than 95% of its kind, or than 30% of the target.

**Early renewal.** A repair gives a shard three to five configs. Each cost the next request of every volume a refused request, two fences and a seal, 3 to 20 ms with jitter.
Members now tell the owner, which fences at once if it had a request within 10 s. That adds fences for volumes whose next request comes after several configs, so an overloaded
gateway leaves it out. The first fence still only learns the config; sending that with the notice would halve the fences.

**Bursts.** A tenant at eight times its rate is within its budget for a second, and its writes were first in the link's deadline order. Later its reads took the tokens
that its waiting writes left, and filled the incoming link. A volume that is above its budget, or above twice the pool's rate, now passes the bulk window and follows
the other writes. The existing mark for a debt of 100 ms would not do: random arrivals at 100% of the promise reach that too.

| Missed windows, longest request | 90052 | 90088 | 90102 |
|---|---|---|---|
| Link rates, but no shared budget | 2, 160 ms | 1, 151 ms | 2, 23 ms |
| Shared budget, and paced above twice the rate | 1, 61 ms | 0, 28 ms | 1, 29 ms |
| Also while other requests are above the budget | 1, 60 ms | 0, 48 ms | 0, 19 ms |

This applies only with a declared link rate, as in those runs. Without one, `write_cost.json` missed a further window while it recovered from its overload (0.5% late instead of 0.13%).

**Seed 6015 with `--nominal`.** Write-backs saturated the disks, so repair got its floor of 2%. A shard of two copies needs its standby's vote until the repair ends,
so the standby filled up, and writes then had no quorum.

| Seed 6015 | Missed of 52 | Longest request |
|---|---|---|
| Before | 26 | 25 s, with errors |
| A floor of 10% for all repair | 30 | 20 s |
| Urgent repair in the tier of the write-backs | 20 | 112 ms |
| Repair alternates with write-backs while an urgent one waits, with all other changes and link rates | 15 | 125 ms |
| One turn in five, on a later build | 7 | 112 ms |
| **That only for the move of a shard with two replicas** | 5 | 3.8 s, not traced |

That was a mistake for other shards. `mixed_small`, whose pools have three copies, missed 37 of 95 windows with the alternation, 38 with one turn in five, 37 if catch-ups did not count,
and **none** without it: a saturated store that falls behind at all delays its tenants. So only the move of a shard with two replicas gets one turn in five. The repair of other shards
on such disks still does not end within the run.

**A slow last source.** Twelve new replicas fetched from one slow disk (`fedpool_simulate --focus snapshots`, seed 30070 at the time). The reads of fetches that had timed out stayed
in its queue, so every later fetch timed out too, for good. A source now cancels a read after 4 s.

## The pacer

It counted a quarter of a single probe's delay, so one packet in fifty that was 10 ms late held it near its minimum. It now takes the lowest of four probes, repeats a late one
at once, and subtracts four scheduling delays. In the unit test, its share of an idle link rose from 4% to over 67% with jitter, and from 0.3% to 46% on a busy processor;
with two scheduling delays it was 6%.

| Also tried, not kept | Result |
|---|---|
| No transfer starts while a probe is over 1 ms old | 446 late requests instead of 489, which is noise. With the repetition, 334. |
| No pacer where link rates are declared | No difference |
| Whole cells of 64 KiB on disks that write one in 3 ms | Repairs 3% to 16% shorter, but more late requests: 90142 and 90169 had 62 instead of 4 |
| Bids keep half as much space again as the standbys use | 90064's longest request fell from 194 to 32 ms, but its repair took 3.1 times the bound instead of 2.5 |

## What stands in the way

- **Requests above the declared size on a slow link.** Four copies of 64 KiB occupy 250 Mbit/s for 8.4 ms. Pools of 10 ms with 5% of such requests are late at
  about 1% (90007, 90052). Admission would refuse them if they declared that size.
- **A noisy tenant on a slow link with jitter.** Seed 7107 misses 6 windows in the pools whose gateway's link is busy. Allowing duplicates on a longer backlog, and above the promised rate, changed nothing.
- **The pacer reacts later than before.** In 90028, which had missed nothing, an incoming link queued 25 ms for about 70 ms during the repair, and one window was missed. We did not isolate the cause.
- **A repair's grants can take the space of standbys that are still needed.** Writes of a pool that has not bid yet then wait for its repair to start, for up to 575 ms.
  That needs disks so small that five seconds of writes fill 2% of them.
- **Repair takes 1.8 times its bound** (median of 22 rack failures on disks that are not aged; at worst 2.5). Before the pieces of a repair shared journal writes, it took up to 3.5. The last servers are the slowest disks, 100% busy. In 90125 they have a third of the idle IOPS, but receive 56% of the data, because the
  fast disks have granted all their capacity. Only 28% of their time is repair and 33% is tenants. Half of the rest is the second device operation that a lone piece of 16 KiB costs
  ([store-cells](store-cells.md)). The bound also omits the failover writes.
