# Selling what a write costs

## Problem

Grants counted one device unit per write, and a full store spent 1.4 to 2.3. That explained 96% of the missed windows on full disks
([slo-causes](slo-causes.md)). Admission also accepted a pool whose predicted p99 equalled its target, although a pool with 1% of its
requests late misses about 40% of its windows. And nothing but a warning kept the IOPS that the loss of a rack needs.

## Decisions

The rejected options in this table were judged on paper.

| Question | Chosen | Rejected |
|---|---|---|
| Who applies the cost? | The server. Grants stay in the tenant's units, and the ledger adds its surcharge. | The manager: servers of different costs share a pool during an upgrade, and raising one would rewrite the pool's log. |
| How is a cost stated? | One number, the cost of a 16 KiB write. Other sizes follow the store's curve, so 1 is 1 for every size. | A mode and a flat factor: two fields in five messages, and no order for "the lowest in the fleet". |
| What is `--request-size`? | An upper limit. The cost is the worst of any size up to it, so a larger size is always a larger grant. | The typical size: the cost rises to 16 KiB and then falls, so a change is neither growth nor shrinkage. A gateway cannot promise alignment either. So aligned 64 KiB writes get no discount. |
| How does a gateway learn the cost? | From the reply to its traffic report. | Always the store's bound: a reader would get twice the grant on a server with a cost of 1. |
| Where is the rack reserve? | A sum over the fleet, in the command. | A limit on each server has no race, but servers whose capacity is sold out strand IOPS, so 85% could not be sold. |
| What does an upgraded disk charge? | Each disk stores its setting, and no record means 1. | The default: each full server would shrink its grants at its first start. |

A server that restarts with a higher cost reuses the path for a lower `--iops`: it shrinks its grants before it serves.

## Results

All figures are simulated, with seeds 7000 to 7009 of `bench/slo/run_generated.py` and uniform addresses. Cells are missed windows of 612.
The sample is small, and a change of placement alone moves a count by a factor of two. **Most of the gain comes from selling less:
47% at a cost of 1 instead of 80%.** "Old" is the store before [cells](store-cells.md).

| Traits | Old store, 80% nominal | Old store, default cost (48% nominal) | Cells, default cost (47% nominal) |
|---|---|---|---|
| Fresh | 6 | 2 | 2 |
| Full | 24 | 2 | 2 |
| Aged | not run | not run | 1 |
| Full and aged | not run | not run | 0 |
| Full, tenants at 100% of their promise | 205 | not run | 7 |

The last column is 0.996 in all, so **the target of 0.9999 is missed.** In a sample of fresh disks on the old store, the four scenarios
that I examined missed only in 10 ms pools. Two had 64 KiB writes on 250 Mbit/s links, and two had 1% of their packets up to 20 ms
late beside a stalling server. Admission knows neither links nor jitter.

| Each part by itself: cells, full, 100% of the promise | Missed | Longest request |
|---|---|---|
| A cost of 1, 80% nominal | 219 | 22 s |
| Grants at the true cost, 47% nominal | 13 | 1.5 s |
| Grants, and admission by the window's tail | 13 | 1.5 s |
| Grants, and the cost in the permits | 18 | 343 ms |
| Grants, and the cost in the budget | 5 | 97 ms |
| All | 7 | 95 ms |

The smaller tail changed nothing here. Admission refuses more through the request size: when the generated pools declared their largest
request, 9 of 40 scenarios had a pool refused. The generator declares at most 16 KiB, so that no scenario and no target is dropped.

## A repair overtook the write-backs

With cells, the last scenario set first missed 71 windows at the default cost, mostly during repairs, with reads and 100 ms pools late too.
The store waits for one write-back permit at a time. After the shaper had issued it, the maintenance queue was empty for an instant, and
a repair took the next turn. So repair got as many turns as write-back, which it also feeds. The shaper now lets the store ask again first.

| Cells, full, 100% of the promise | Before | After |
|---|---|---|
| Default cost | 71 | 7 |
| 80% nominal | 421 | 219 |
| Repair over its bound at the default cost, median of three | 3.9 | 3.1 |

A wrong guess: that repairs put strict pools on servers which cannot meet their p99. Raising that price from 2 to 50 changed no byte of
the output in 20 scenarios.

## The overhead meter stays

Servers that charge a surcharge do not run [the meter](write-overhead.md). Upgraded fleets still have a cost of 1, and need it:

| `write_cost.json`, 80% nominal | Missed of 30, by seed | Longest request |
|---|---|---|
| Old store | 5 | 2.1 s |
| Cells, before the shaper's fix | 19, 17, 17 | 1.8 s |
| The same without the meter | 23, 23 | 2.6 s in the second seed |
| Cells, after the fix | 16, 21, 4 | 11 s |

So this oversold scenario is worse with cells than before.
