# Selling 85% in any arrival order

## Problem

In `mismatched_shapes` (800 servers; slow disks are large, fast ones small) a pool was refused at 66% of the capacity. Half of
the servers had no IOPS left and the others no space.

All figures are simulated with `market_benchmark`, which runs the production ledger and auction with model managers. Its new
experiment `shapes` draws five generations, and for each a class of pools that would fill it to 85% in both dimensions, so the
set is feasible by construction. The classes arrive one after the other in a random order. The switches of all trials are in the
commit "Add the switches of the trials on prices and repacking".

## First attempt: move replicas

When a new pool does not fit, a local search looks for moves after which it does. It maximizes the sum over all servers of a
concave function of their spare capacity B and spare IOPS I. Such a sum is highest when B and I have the same proportion
everywhere, and then nothing is stranded for a pool of any shape.

| With the old prices | Refused of 50 pools, 60 servers (40 seeds) | Of 250 pools, 800 servers (4 seeds) | Data moved |
|---|---|---|---|
| No moves | 1.0 to 2.8 (12 seeds) | 13 to 25 | |
| BI / (B + I), in units of the new replica | 0.83 | 10 | 3 to 4% |
| sqrt(BI) | 0.78 | 4.3 | 3 to 6% |
| The same, with twice the surplus and smaller gains | 0.73 | 4.0 | 5 to 7% |

**Wrong guess: that moves alone would do.** At a refusal the fastest servers had 2 to 4 MiB left and the slow ones a few IOPS,
so no replica fitted anywhere and no exchange had a first step. Borrowing a reserve for that step would leave a debt whenever
the creation gave up. We did not build it.

## Second attempt: use the same function as the price

The old price, the change of (x - y)^2 / (x + y) in the two utilizations, is bounded. So when the matching servers were 80% full,
the fastest ones sold their capacity to pools with few IOPS. The room sqrt(BI) that a grant takes grows without bound as one
resource runs out.

| Stranding price; m is the room taken over the grant's own | Refused, 60 servers | Data moved | Highest IOPS utilization in `busy_repair` |
|---|---|---|---|
| Old | 0.78 | 3.1% | 0.97 |
| Old, twice the weight | 0.28 | 1.4% | 0.89 |
| 5 (m - 1) | 0.05 | 0.09% | 0.93 |
| 10 (m - 1) | 0 | 0 | 0.96 |
| 6 log m | 0.03 | 0.02% | 0.93 |

We chose **8 log m**. With it, two seeds of 800 servers refused nothing and moved nothing, and the first refusal of `packing`
(1,000 servers) rose from 97.3% to 98.9% of the bound. The moves stay for fleets that are already stranded.

A stronger shape term fills matching servers further, which once cost attainment ([market](market.md)). So the congestion term
rose with it, from 3 to 15: weights of 3, 10 and 20 gave a highest utilization of 0.94, 0.91 and 0.90 in `busy_repair`, and
0, 0.10 and 0.05 refusals (20 seeds).

## Each heuristic by itself

3,000 servers in 45 racks, 80% sold, two seeds. *Source time* is that of the busiest source over the bound, as the mean over the
failure of each rack. The time with destinations varied from 3.2 to 4.2 between equivalent variants, so it decided nothing.

| Variant | Result | Decision |
|---|---|---|
| No tight packing above 82% sold | First refusal at 99.2% instead of 98.9% | Deleted |
| Ten times the price of a further rack | 418 pools touched instead of 424 | Deleted |
| No price on unused speed | No change | Deleted |
| No price on the exposure to one rack | Source time 2.87 instead of 2.18; 357 pools touched instead of 422 | Kept |
| No price on slow pairs; four times the price | 3.16; 1.96 | Four times |
| No second round of bids | 0.5% of the data moved at 800 servers, instead of none | Kept, now at every size |
| Whole shards per pass; no price on shared peers, on contention, on a new server, or on all replicas being slow | Within the noise | Kept: this model lacks the cases in [market](market.md) and [read-shares](read-shares.md) for which they exist |
| Price of the copy time 1,000 instead of 300 | `rack_failure` 2.3 instead of 3.4 times the bound; `busy_repair` equal | Adopted |

The two prices for sources hurt small fleets: at full weight, `busy_repair` needed 3.8 evictions instead of none. A pool that is in
nearly every rack cannot concentrate a repair, so their weight is now the square of the share of racks that a small pool avoids. That
replaces the switch at 720 servers. The source load in bids went with it, since [it had shown no gain](repair-spread.md).

A first version took each pool's own share, which nearly exempted the widest pools: `scale_benchmark` with 1,800 servers then needed 3.05
times the bound, against 1.91 in 0.3.0. With 1,000 servers and one seed, the final weights gave 1.74 (0.3.0: 1.8). Six times the exposure price
gave 2.33, with five times the price on slow pairs 2.01, and twenty and ten times 2.23.

## Large requests

In `mixed_sizes`, 5% of the requests have 64 KiB. On a disk of 900 IOPS one takes 4.4 ms, and a repair or write-back in the device
adds about 3 ms. While a replica is dead its shard has no hedge, so small 10 ms pools on such disks missed.

| Variant, one seed each | Missed windows | Replicas of `rack_failure` that were repaired with fewer IOPS |
|---|---|---|
| None | 27 of 141; 35 of 235 | 0 |
| A grant's burst of 64 units instead of 8 | 30 of 141 | |
| Requests above their grant use the slack of lax pools | 25 to 30 of 141 | |
| Price 10 where the predicted p99 r of such a request exceeds the target | 36 to 49 of 235 | 85 |
| Price 4 r^4, with r relative to the target | 1 of 235 | 95 |
| Price 2 min(1, r)^4 | 5 of 141 | 95 |
| **Price min(1, r)^2** | 4 of 141 | 0 |

**Wrong guess: that the small pools exceeded their token buckets.** A trace showed their late requests within the grant.

A strong price is no free gain. The only pool that can use the capacity of the slowest disks in `rack_failure` has a 10 ms target and
sends 4 KiB requests, and a target does not state its request size. So admission still covers 16 KiB, and the price is weaker than
the one on stranding.

**The gain did not hold on real processes.** With the paged index, the repair pacer and the moves off late servers (e25583b), three runs of
`mixed_sizes` gave 0.86, 0.78 and 0.49, alternating with 0.74, 0.87 and 0.81 for 0.3.0. The last had a request of 9.3 s and ended with 45
pools degraded. The cause is not diagnosed. One suspect is this price: some simulated trials of it had long requests in the lax pools.

## Cost

`slo_benchmark --repair-only`, one seed, all changes together: `busy_repair` was redundant after 25.6 s instead of 46.5 s, and
`rack_failure` after 9.4 s instead of 8.0 s. Neither missed a window.
