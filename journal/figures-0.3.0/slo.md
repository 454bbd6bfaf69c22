# Latency targets

Attainment is the share of (pool, 10 s window) pairs with no error and a p99 within the pool's target, measured open loop
at the NBD client. The goal is 99.99% at 80% sold. Real processes meet every window of most runs, but **a whole hour reached only 99.95%.**
The test hosts are shared virtual machines, and a 10 ms target fails from 3% to 10% CPU steal.

## How a target is kept

| Mechanism | Rule |
|---|---|
| Budget | A gateway marks requests beyond the pool's cost, after a burst of 1 s, as above the budget. It halves their window whenever one is older than 100 ms. |
| Device order | Within the grant, by deadline; within the budget; the store's maintenance; repair; above the budget, and scrub. Repair and the last class get at least 2% each. A tenant request that has waited 1 s may use its pool's grant. |
| Repair order | A catch-up, or a shard with one copy left, gets eight times the share of another repair. |
| Background work | Starts at most 1 ms before the device is idle, in pieces sized by the tightest target on that server. While the server waits for a processor, repair gets at most 20% of the device, and the last class waits behind it. |
| Write batching | Above 45% utilization, a small write waits for others, for less than a quarter of its target. It waits longer while the store's write-backs get no idle time. |
| Reads | Go to the replica that reports the lowest latency. A busy server caches up to 4 MiB of repeatedly read blocks. |
| Hedging | After half the target, a request also goes to the standby or another replica. Limited to 5% of requests, unless the member is silent or far slower than the others. None goes to a saturated member. |
| Slow disk | Three times slower than declared for 5 s: its replicas move off. |
| Admission | A server sells 95% of its IOPS and 98% of its store, while the predicted p99 of every grant holds. A repair may take 98% of the IOPS, and may put latency at risk. |
| Write overhead | A server over 60% full measures the device units that writes cost beyond their grants, and does not sell them. If they saturate it, it moves replicas out. |

## Measured on real processes

All runs use emulated devices of five generations, with files on tmpfs unless stated, and verify every block. None returned
wrong data or overcommitted a server. [scenarios.md](../../docs/internals/testing.md#scenarios) describes the runner:

```
TMPDIR=/dev/shm tools/run_scenario.py build/release/fedpool tests/scenarios/rack_failure.json
```

The hosts have 32 vCPUs. *Steal* is the time that they waited for a processor during a run, summed over all of them.

### Large scenarios

Commit c59fa94, three runs each. `rack_failure` ran alone, and the others three at a time.

| Scenario (required attainment) | Attainment | Longest request, ms | Steal, s | Healthy after the last event, s |
|---|---|---|---|---|
| `busy_repair` (0.99) | 1.0, 1.0, 1.0 | 77, 49, 43 | 54, 12, 6 | 36, 28, 41 |
| `rack_failure` (0.998) | 1.0, 1.0, 1.0 | 96, 38, 44 | 10, 6, 17 | 4, 4, 4 |
| `manager_pause` (0.98) | 1.0, 1.0, 1.0 | **1,119**, 15, 27 | 44, 7, 3 | 2, 2, 2 |
| `steady`, on a disk | 1.0, 1.0, 1.0 | 8, 9, 7 | 0, 0, 0 | |

The marked request is not diagnosed. With 15% to 50% steal, a shortened `rack_failure` failed all of eight runs.

With its 96 files on the host's one disk, `rack_failure` meets no window. It needs about 36,000 durable writes a second,
and that disk gave 13,000 to 20,000.

### Cases at 80% sold

`tests/scenarios/slo`: 20 servers and 24 pools with 2, 3 and 5 copies, 30% to 75% writes, targets of 10 to 50 ms, Zipf and
bursty traffic at 90% of the promise, disks 30% full. No write failed. These scenarios were also used for tuning.
[Admission](#admission) has `full_promise`.

| Scenario | Commit, vCPUs | Attainment | Longest request, ms | Noisy tenant's rate over its promise |
|---|---|---|---|---|
| `peak_rack_silence` | 03e3aed, 32 | 1.0 | 31 | |
| `noisy_size` (1 MiB requests) | 03e3aed, 32 | 1.0 | 35 | 5 |
| `noisy_rack_failure` | 03e3aed, 32 | 1.0 | 30 | 9 |
| | ffafd7f, 8 | **0.70, 0.82, 0.56** | **219, 163, 173** | 9 |
| `noisy_rate` (10 times the promise) | ffafd7f, 8 | **0.971**, 1.0, 1.0 | 34, 31, 30 | 10 |
| `slow_disk_at_peak` | ffafd7f, 8 | 1.0, 0.993, 1.0 | 58, 69, 37 | |
| `hot_spot` | ffafd7f, 8 | 1.0, 1.0, 1.0 | 28, 29, 32 | |

On 8 vCPUs, `noisy_rack_failure` misses windows before its fault too. Simulated, without processor cost, it misses none.

### Scenarios written after the tuning

Two of `tests/scenarios/independent`, from the same runs as the large scenarios. All runs passed their gates.

| Scenario | Attainment | Longest request, ms | Redundant after the fault, s | [`repair_over_bound`](#repair-time) |
|---|---|---|---|---|
| `silent_rack_mixed_peaks` | 1.0, 1.0, 1.0 | 37, 22, 42 | 8.1, 8.0, 8.0 | 0.85, 0.85, 0.81 |
| `noisy_tenant_manager_kill` | 1.0, 1.0, 1.0 | 57, 31, 21 | 6.4, 6.8, 6.5 | 1.0, 0.71, 0.48 |

The noisy tenant got 9.9 times its promise. Times are sampled once a second, so the last column is coarse.

### One hour

`one_hour.json` at commit 8822c23, before repair yielded the processors: the fleet of `tests/scenarios/slo`, disks 30% full, traffic
at 70% of the promise, 30 server events and one silent rack. It had 10 vCPUs of a host whose others ran builds and simulations.

| Figure | Value |
|---|---|
| Attainment | **0.9995**: 4 of 8,640 windows missed, with 1.1% to 1.5% late requests. Every pool was affected; the worst had 0.9944 |
| When they were missed | Two at a server's pause with 7% steal, one at the rack's with 3%, and one without an event with 6% |
| Steal | 2% on average, at most 10% |
| I/O errors; longest request | 0; 90 ms |
| Bytes moved per byte lost | 1.47, in 1,316 moves, which include those back to returned servers |

![Late requests and the host's CPU steal](slo-hour.png)

## Repair time

`repair_over_bound` is the time from the first move to full redundancy, over the time that the idle devices of the whole fleet
would need. The goal is 1.5. Simulated with `slo_benchmark --repair-only`, seeds 301 to 305:

| Scenario | Mean (worst) | Redundant after the fault, s |
|---|---|---|
| `noisy_rack_failure` | 0.8 (0.9) | 8.8 |
| `noisy_tenants_slow_member` | 1.0 (**1.7**) | 7.3 |
| `peak_rack_silence` | 1.2 (**1.51**) | 7.7 |
| `rack_loss_mixed_copies` | **2.2** (2.4) | 6.9 |
| `rack_silence_full_promise` | **3.0** (3.6) | 11.2 |
| `noisy_slow_disk` | **2.7** (3.0) | 7.3 |
| `slow_disk_at_peak` | **3.0** (5.0) | 8.1 |
| `three_racks_server_kill` | **7.6** (9.9) | 8.0 |
| `busy_repair`, one seed | **3.2** | |

With three racks only one can take the data, and the best possible choice of servers gives 7.4. In the other rack failures, the last
pools to bid find capacity only on slow disks ([journal/repair-time.md](../repair-time.md)).

## Admission

`build/test/slo_benchmark SCENARIO` runs a scenario on the production servers and gateways in simulated time, without
processor cost. `--iops-scale` varies the sold fraction of `full_promise`. Simulated, every window is met from 50% to 93%
sold. At 95% a pool is refused. Measured at commit ffafd7f, each run on another shared host with 8 vCPUs:

| IOPS sold | 50% | 60% | 70% | 80% | 85% | 90% | 93% |
|---|---|---|---|---|---|---|---|
| Attainment | 1.0, 1.0, 1.0 | 1.0, 0.89, 1.0 | 0.78, 0.88, 1.0 | 0.61, 1.0, 0.95 | 1.0, 1.0, 1.0 | 1.0, 1.0, 0.96 | 0.73, 0.92, 0.83 |
| Steal, s | 6, 11, 5 | 2, 24, 22 | 34, 7, 14 | 27, 12, 7 | 1, 4, 4 | 1, 1, 8 | 19, 13, 1 |

The prediction for a pool's slowest server is 1.6 to 3.0 times the simulated p99, so admission refuses some targets that a
quiet fleet would keep. It allows only 0.5 ms for processors and the network, and on those hosts it was 0.1 to 1.3 times the
measured p99. The plot takes all predictions from the simulated placement.

![Predicted against resulting p99, and attainment against the sold fraction](slo-admission.png)

[journal/shaper.md](../shaper.md) and [journal/busy-repair.md](../busy-repair.md) compare the alternatives.

## Limits

- Standbys share a server's ungranted capacity: at least 2%, or 0.5% while a repair borrows the reserve. They may use up to 10%
  of a store that is under 70% full. Voting standbys of even copy counts always get half of that share. From 60%, silent replicas
  are replaced without a grace period. When the space is used up, writes that need a standby wait for the repair.
- The prediction assumes requests of at most 16 KiB. A pool with larger ones can miss its p99 near its full budget.
- A server learns its write overhead only from the writes. In `write_cost.json` the first 10 s miss the target, until replicas
  have moved. If no other server has unsold IOPS, the target stays missed.
- Extreme skew can miss a target that is only a few service times of a slow disk
  ([generated scenarios](../random-scenarios.md)).
- Writes to one block run one at a time. A waiting write whose bytes a later one replaces completes with that one.
