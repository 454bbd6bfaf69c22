# Why SLO attainment misses 0.9999

This entry traces the missed windows of 0.4.1 (c05999b) to their causes, with experimental patches that were not kept.
[slo-evaluation](slo-evaluation.md) describes the evaluation that came of it. Figures are **simulated**, with incompressible data and one seed, unless marked **real** or given per seed.
Counts are missed windows. Differences below a factor of two between placements are noise.

## Summary

1. **Writes to a full store cost 1.4 to 2.3 device units per sold unit; admission counts 1.** That explains 96% to 97% of the misses
   on full disks. With a store that costs what was sold, and nothing else changed, `mixed_sizes` goes from **0.586 to 1.0**.
2. **The store fragments itself under writes of 32 to 64 KiB**, even at 48% sold with no fault. Changing one limit gave
   **0.39 to 1.0 on real processes**. It needs the admission change too.
3. **On slow links, hedges amplify congestion**, and nothing orders the link. Three changes give **0.31 to 1.0** and 0.38 to 0.99 at 250 Mbit/s.
4. **0.9974 describes fresh, half-empty disks.** The generator's median fill is 50%, below the 55% at which write-back starts.
   With full volumes and uniform writes its scenarios score **0.74**.

No shaper setting that I tried closes the gap. With this disk model, **80% sold in both dimensions is not sustainable for full,
write-heavy volumes** with any layout that I tried.

## Attribution

Each late request was traced through gateway, link, shaper and store. A missed window is divided among the causes of its late requests.

| Workload | Missed | Causes | Counterfactual |
|---|---|---|---|
| `mixed_sizes` (real: 0.49 to 0.86) | 175/423 | Store overhead saturates the device 97%; offered load 1%; block lock 1% | Ideal store: **0** |
| `mixed_small`, its 40% version, three seeds | 22, 37, 13 of 95 | Store overhead 96% | Ideal store: **0, 0, 0**; 60% of the data: 0 |
| 20 generated; full, uniform, 85% of the promise | 323/1,244 | Store overhead 96%; epoch change 2% | Ideal store: **0** |
| `mixed_small`, aged | 90/95 | Store overhead 93%; block lock 4% | At 43% sold: still 63 |
| `busy_repair`, aged | 197/350 | Store overhead 88% | Fresh: 0 |
| 20 generated, aged | 72/1,232 | Device queue 78%; network 13% | Fresh: 6 |
| `links_250` | 247/360 | Link queue 97% | Cause 3: **0** |
| 200 generated, seeds 5000 to 5199 | 32/12,648 | Network 69%; device queue 20%; epoch change 11% | Causes 4 and 5 |
| `rack_failure`; `shared_links` at 500 Mbit/s with a quarter of its data | 0; 0 |  |  |

*Ideal* charges each piece, repair included, `max(1, bytes / 16 KiB)`, with free metadata. *Aged* puts every block at a random
address, the worst case. Each of these explains under 1% on fresh stores: full standbys, batch delay, requests above the grant,
and the budget's burst. Large requests ahead in the queue explain at most 5%. The real 9 s request was not reproduced on fresh stores
(1.1 s); aged ones reached 19 s.

## Causes, ranked

### 1. The sold write cost is wrong

In `mixed_sizes` the tenants need 72% of the devices after the rack fails. A request is sold at 3.15 units and costs 4.7.
Repair, which ranks below write-back, does not finish in 75 s. Failover writes continue, and lateness grows from
0.1% to 21%. `predict_p99` says 4.2 ms for pools whose write p99 is 95 ms. `OverheadMeter` only moves replicas, which adds load to a fleet
that has no room.

The table shows the highest load, in sold units per device IOPS, at which one store still has a write p99 of 10 ms after 360,000 requests.
It has 128 MiB and 2,700 IOPS. Writes are 90%, as three copies make them. Sizes are those of `mixed_sizes`; cells are Zipf 0.85 / uniform.

| Fill | Present | Write-back up to 64 KiB | No write-back |
|---|---|---|---|
| 50% | 0.90 / 0.90, the highest tested |  |  |
| 70% | 0.74 / 0.58 | 0.74 / 0.58 | 0.78 / **0.82** |
| 87% | **under 0.34** | 0.70 / 0.54 | under 0.34 |
| 87%, only 16 KiB, uniform | 0.42 |  | under 0.34 |

So capacity and IOPS are not independent dimensions.

### 2. The store fragments itself

`WriteBackController::handle_write` skips writes above four blocks. They are redirected for good and divide the free runs, until
write-back stops. A 64 KiB request then takes up to 16 device operations, and so does repair, whose permit counts only bytes.

| `self_fragmentation.json`: six full disks, no fault | Present | Write-back up to 64 KiB |
|---|---|---|
| 80% sold, of 60 windows | 52 | 33 |
| 64% sold | 44 | **0** |
| 48% sold | 28 | **0** |
| **Real**, 64% sold, 90 s, one run each: attainment; late in the last window | 0.39; 51% | **1.0; 0%** |

**Real**, at 80% sold with the release binary, the late percentages per window were 0.1, 3, 44, 44, 65, 83, 95, 100 and 96.
The simulation gave 0, 0.05, 24, 31, 65, 68, 88, 83 and 91. With 55% of the data, the real run stayed at or below 1% (attainment 0.89, shared host).

Larger disks take longer, so scenarios of 40 to 100 s hide this. `mixed_long.json` misses nothing in 200 s, but its cost rises 22% in the first 100 s.
Stores also fragment below 55% full, and under 4 KiB-only traffic. So old stores will approach the aged case.

### 3. Hedges on a congested link

`links_250` is a shorter `shared_links` with a quarter of the data. When a gateway's own link queues, all members look late. Each pool then spends up to 100 saved hedges on that same link.

| `links_250`, of 360 windows | Seed 1 | Seed 2 |
|---|---|---|
| Present | 247 | 222 |
| A: no hedge while two members are newly silent | **30** | 56 |
| Hedge credit 5 instead of 100 | 38 |  |
| B: gateway writes leave by deadline, in 16 KiB pieces, at a declared rate | 148; late before the fault 0.001% instead of 1.1% |  |
| C: a lower link priority for transfers between servers (modelled) | 186 |  |
| A + B; A + C; B + C | 36; 8; 51 |  |
| **A + B + C** | **0** | **3** |

**Do not ship A unconditionally.** On the 14 generated scenarios that I examined because they missed, it raised 31 to 42, and the lower credit to 39. Jitter
needs those hedges. Apply A only while the gateway's link is measurably busy; that variant is untested. B + C gave 28 there.

### 4. Traffic above the budget fills links

This is 15 of the 32 generated misses, and none remains with unlimited links. A hard cap at the budget lowered them to 6, over all 39
scenarios with a noisy tenant.

### 5. Jitter

Of the other 17, I examined 16, and 4 remain without jitter. Most have 1% of the packets up to 20 ms late. Admission ignores the network.

## Other trials, each by itself

| On `mixed_small`; present 22, 37, 13 | Missed | Verdict |
|---|---|---|
| Price writes by the server's fill | 5, 6, 6 | Only delays saturation: `mixed_sizes` 175 to 159 |
| Strict priority by p99 target | 5, 26, 9 | Likewise: with that price, `mixed_sizes` 128. Aged: no gain |
| Write-back up to 64 KiB, at 79% sold | **55** | Stable, but costs more than the fleet has |
| No write-back; write-back from 76% full | 15; 24 | No clear gain |
| That threshold, 64 KiB, price and priority together | **70** | Harmful |
| Batches of 16; no long batches in saturation | 21; 23 | No gain |
| Background floor of 15%; a high price on large requests | 20; 15 | No clear gain |
| In-place writes after an intent log on the same device (untuned model) | **69** | Two serial device operations |
| Repair pieces of 4 KiB and no overhead moves, aged, 43% sold | 55 instead of 63 | No gain |
| Sell 67% of the IOPS | 1 |  |
| **Sell 59%** | **0, 0, 0** | `mixed_sizes`: **0**. With write-back up to 64 KiB: 0, 0, 0, and **3** |

The 20 full generated scenarios miss 3 instead of 323 at 56% sold.

## What is infeasible, and what admission should refuse

- **None of the four scenarios is infeasible for every system.** `mixed_small` meets every window with the ideal store even
  at 13% more load. That store needs metadata in the sector or a separate log device. I found no way to build it on one plain 4 KiB device.
- **With this store, `mixed_sizes` should have been refused above about 59% sold.** At 87% full, the full promise and one rack of
  ten lost, the table allows 63% for Zipf, 49% for uniform mixed sizes and 38% for uniform 16 KiB writes. The requirement to admit 85% in both
  dimensions must count real device units, or be relaxed.
- **A p99 prediction is the wrong test.** A pool with exactly 1% of its requests late misses 35% to 44% of its windows. For 0.9999, at most
  0.08% may be late at 300 requests per window, 0.27% at 1,000 and 0.40% at 2,000. That is binomial; correlated delays need less.
  `kTailProbability` is 0.01.
- **Request size belongs in the target.** One 64 KiB request occupies a 600 IOPS disk for 6.7 ms, and three copies occupy 250 Mbit/s for
  6.3 ms. Refuse 10 ms pools with such requests there.

## The design that follows, in order

1. **Fix the evaluation.** The simulated tenant writes zeros, which pack; use incompressible data. Draw fills up to 95%, uniform
   addresses and aged stores in the generator. Add `self_fragmentation.json` and `links_250.json`.
2. **Bound the store's cost.** First, write back partial overwrites up to 64 KiB. Exempt aligned whole 64 KiB writes: my trial
   does not, and 64 KiB-only writes rose from 5.2 to 8.9 units. Then give each 64 KiB cell a fixed contiguous address, with a circular log
   for partial writes, at any fill. A partial write then costs about `s + max(1, s) + 0.25` units, with `s = bytes / 16 KiB`, at any age.
   The trial matches that: 2.20 per request for the uniform mix. Most of the defragmenter and cold separation could go.
   The price is that half-empty disks and 4 KiB-only traffic lose their present cost of 1.1. Segment cleaning is worse: about 7 bytes per byte at 85% full (calculated).
3. **Sell that cost.** Use the same function in `make_replica_grant`, `PoolBudget` and the shaper's permits, with a declared request size. Keep the load
   below about 0.9 after the worst rack loss. Ship this with step 2: either alone fails above. Measurements may tighten admission,
   but must not loosen it, because the cost rises minutes after the sale. Stop overhead moves when no server has room.
4. **Support an optional log device.** The data device then pays only the write-back, about one unit. It is the only way I see to 80% sold
   on full disks. It was not built; the ideal store approximates it.
5. **Make links a third resource.** Declare a rate per host and rack, and sell `bytes x copies` against it. Add B, with conditional A.
   Put repair on its own connections with a low DSCP class. Give traffic above the budget only that class, or cap it.
6. **Admit by the tail that the window needs,** and add the measured round-trip tail of the fleet. Repairs that risk latency should mark the pool.
7. **Show causes to operators.** Return queue time and store time in each reply, and count late requests per pool by cause. Export
   device units per sold unit for each server. That ratio alone would have shown causes 1 and 2.

Steps 2 to 7 are proposals; only the trials above were run.

## Why repair takes 1.6 to 5.7 times its bound

| 20 generated rack failures, `--repair-only` | Median | Worst | Missed windows |
|---|---|---|---|
| Present | 1.72 | 5.35 | 3 |
| The pacer uses the minimum of four probes | 1.62 | **2.47** | 7 |
| No pacer | 1.48 | 2.31 | 9 |
| No pacer, ideal store | 1.44 | 1.81 | 2 |

- **The worst cases are the pacer taking jitter for queueing.** The five highest ratios of the 200 scenarios all have 1% jitter.
  Class C would make most pacing unnecessary, but I did not test it without the pacer.
- **The median is mostly imbalance.** The busiest server has 1.22 times the mean repair work per idle IOPS. I did not separate the remaining 1.18;
  the bound omits failover writes and control steps.
- **The bound ignores where capacity is.** In `rack_failure` (9.3 times), the 600 IOPS disks have 7% of the IOPS but receive 58% of the data. Reserve repair
  capacity on each server in proportion to its IOPS, and compare with `bench/repair_optimum.py`.
- **On full disks it is cause 1.** `mixed_sizes` does not finish, against 1.69 with the ideal store.

The simulated link has no packet loss or congestion control, so A, B and C need a repeat on real links.
