# Hedges on busy links, and the burst at the start of a repair

Continues [missed-windows](missed-windows.md) and [repair-start](repair-start.md). Figures are **simulated**, one run per cell, unless they are marked as real. The seeds were
chosen because they missed or nearly did, so they overstate both the misses and the gains. A count of late requests below 50 varies by half between two runs.
Commit 75e64ea0 has the switches of the trials, and a trace of each late request in simulated time and on real processes.

## Problem

Of 80 seeds from 200056 to 200167, among them all with a rack failure or a noisy tenant, seven missed 17 windows. Five were traced, and their misses were all in 10 ms pools.
Seeds 200143 and 200160 were not.

| Cause | Seeds | Missed | Remedy |
|---|---|---|---|
| Writes of 64 KiB on 250 Mbit/s. The link's backlog postponed and then forbade the hedges of their pieces, and a burst made the small writes behind it late too. | 200118, 200134, 200162, 200098 | 13 | The first table |
| A slow disk's standby counted as saturated, and then had no space for hedges. Writes took up to 1.1 s. | 200083 | 1 | It may use its failover space |
| A pool at 100% of its promise drifts above its rate, where it got no duplicates. | 200164 | 0, with 0.98% late | The first table |

## Each change by itself

Late requests. The second to fourth rows each have one change. The last five each remove one from all trials together.

| Variant | 200112 | 200118 | 200134 | 200163 | 200164 | Missed |
|---|---|---|---|---|---|---|
| Before | 62 | 350 | 94 | 45 | 249 | 10 |
| The simulated shaper leaves out frames within a host, as the real one does (kept; **a correction of the model, not of the product**) | 27 | 277 | 73 | 21 | | 5 |
| Hedges ignore the link's backlog | 29 | 333 | 79 | 51 | 230 | 9 |
| No write waits for a batch | 41 | 330 | 62 | 34 | 242 | 7 |
| **Final:** the model; hedges ignore the backlog and the pool's rate once a member has replied; urgent writes; deferral | 14 | 125 | 33 | 18 | 25 | 1 |
| All trials together, which are the final ones, an order by size and a higher backlog limit | 20 | 105 | 32 | 17 | | 0 |
| Without the hedges' change | 29 | 173 | 45 | 11 | | 3 |
| Without urgent writes | 19 | 112 | 44 | 31 | | 0 |
| Without the deferral of late transfers | 26 | 129 | 28 | 17 | | 1 |
| Without the order by size (dropped) | 10 | 118 | 31 | 25 | | 1 |
| Without the higher limit (dropped) | 28 | 109 | 27 | 18 | | 0 |

**A reply is evidence.** Ignoring the backlog always had [failed before](link-rates.md). Once one member has answered, the request has left the host, so neither the backlog nor the pool's
own burst explains the silence of another. That was as good as ignoring it always: 35 against 34 late requests in `links_250`.

**Urgent writes.** A hedge, a duplicate or a piece that has waited for the link then waited another 2 ms for a batch. It no longer does, unless the device is saturated or its
grants have no surcharge. Without that exception, `write_cost.json` recovered later: 0.7% and 2.8% late in its second window instead of 0.1%.

**Deferral.** A transfer that still waits 2 ms before its deadline lets 20 ms of later deadlines pass. Strict order had made everything late that arrived while a burst drained.

| Also tried | Result |
|---|---|
| Deadlines in proportion to the size | 23 missed windows instead of 7 in nine seeds. A later deadline also lowers the tolerated backlog, which leaves the link idle. |
| No pieces up to 64 KiB; pieces of 32 KiB | Within the noise |
| Three times the hedge credit | No difference |
| The first ping after 1.2 ms, in steps of 1.2 ms | Worse in three of four seeds, with 10% more packets |

## The burst at the start of a repair

**Real,** seeds 400010 and 400017 with 18 and 14 servers, each on 10 cores of a quiet host, for 20 s, six runs each. Seven of the twelve missed windows. Most of the
late requests were in the half second in which the moves started. All pools started all their moves within 0.35 s. The gateways ran 800 to 1,000 fence rounds in that time,
beside the commits and synchronizations, and timers were up to 25 ms late. The simulator charges processor time only for packets and wake-ups, so it shows little of this.
On 1,800 servers, one wide pool started most of 2,126 moves within 3 s, and 11% of the bystanders' requests were late.

Pools now start within 1.5 s in any fleet, as they did from 250 servers on. A pool starts 64 consecutive shards every 640 ms, and replaces standbys with half of both delays.
A shard whose writes are blocked still starts at once.

| Seeds 400010, 400017 and 200098, with one core a rack | Late requests | Repair over its bound, mean |
|---|---|---|
| Before | 27 | 1.89 |
| The config in the notice (held back) | 15 | |
| That, and pools within 1.5 s | 9 | 1.99 |
| That, and pools within 1 s but the emptiest 0.75 s later | 8 | 1.99 |

The price is up to 1.4 s more with a missing copy, and up to 15 s more for the last shards of a pool of 1,500. The grace period of such a pool is minutes.
Groups of 16 split the auction of a small pool, which then needed a further move. A delay by a shard's rank among the affected ones was rejected on paper: ranks fall as moves end,
so the rate would grow without a bound. **This change has not been measured on real processes here.**

## Held back

Commit 09c83f13 has both with their tests. Each makes `write_overload_is_relieved` miss a window, with 0.4% to 4% late instead of 0.13%. That test also fails without them for two of four
random sequences, so it decides little, but each was slightly worse in every pair.

- **The config in the notice** saves the first of the two fences after each config.
- **A hedge goes to a busy standby** if the pending replica reports eight times its latency. With the next change, it left 4 to 8 late requests in seed 200083 instead of 8 to 19.

## A slow disk's standby

Hedges may fill half of the standby space, and the grants of the evacuation shrink that space just when it is needed. A write now counts as a failover, which may fill seven eighths,
if a replica reports a latency of 50 ms. A report is at most 100 times the declared backlog and latency, so a stalling NVMe disk may stay below that.

| Seed 200083, three random sequences | Missed | Late requests | Longest request |
|---|---|---|---|
| Before | 4, 1, 7 | 93, 100, 313 | 1.4, 1.3, 3.5 s |
| After | 0, 0, 0 | 13, 19, 8 | 111, 103, 73 ms |

With the other kept changes, seeds 200098, 200118, 200134, 200143, 200160, 200162 and 200164 miss nothing.

## What stands in the way

- **Three or four copies of 64 KiB take 6.6 or 8.8 ms of a 250 Mbit/s link.** Two such writes that meet cannot both finish in 10 ms. They are 3% of these pools' requests, so about 0.3% are late,
  and a window of 400 requests is then missed about once in 100. These pools declare 16 KiB, and the product's own count allows such a write four times the p99. The benchmark does not.
- **Fences and seals have no duplicates.** With jitter, 4 to 12 requests a scenario wait for a delayed one.
- **Repair time** was not worked on.
