# Repair on a full and busy fleet

`busy_repair` failed three times in three on real processes ([shaper.md](shaper.md)), with missed windows, a late
repair, or failed reads of the noisy tenant. Current results are in [journal/figures-0.3.0/slo.md](figures-0.3.0/slo.md).

One simulated run took four minutes, so most figures here come from a smaller and harder variant: 20 servers, half the
capacities, 40 s, each process stalled for 2% of the time. Temporary counters split each late write into lock, epoch and
replication time, and counted standby writes and synchronizations. Results are per seed.

## Latency

| Step (simulated, cumulative) | Missed windows of 96 | Write p99 of the 10 ms pools, ms | Their longest request, ms | Noisy tenant's longest, s |
|---|---|---|---|---|
| Before | 16 to 33 | 14 to 22 | 118 to 7,682 | 9 to 17 |
| Discard of confirmed hedges, adaptive window, paced write-backs in the store | 0 to 1 | 5.6 to 7.7 | 89 to 3,071 | 3.4, its own backlog |
| Standby space, urgent repairs | 0 | 4.5 to 4.7 | 10 to 19 | 3.4 |

The changes within a row were not measured apart, except by the counters below.

**Hedges caused config changes, which caused hedges.** Hedged writes filled the standbys. A standby at a quarter of its
space asked for a synchronization of every shard that it held, at two config changes each. There were 500 to 1,000
synchronizations per 10 s, also after the repair. But nearly every hedged write has reached all replicas a moment later.

| Option | Verdict |
|---|---|
| The gateway tells the standby to drop a write | It would have to track replies after the acknowledgment, and the store would need a discard per range. |
| Only the largest holders ask for a synchronization | Halves the cost at best. |
| **The standby asks the replicas whether they store its extents up to the watermark, and discards them** | Synchronizations per 10 s fell from 1,045 to 269 during the repair, and to 37 after it. |

The result is the state that the write would have left without the standby. A voting standby must not do this: a read
could combine a replica's reply from before the write with the standby's reply from after the discard.

**The first version was unsafe.** A standby that had missed a takeover got the new owner's watermark from the replicas,
accepted a write of the deposed owner after the listing, and discarded it. That acknowledged write stayed in two racks of
three. A review found it; the simulator counts copies only at the acknowledgment and could not. The standby now discards
only once it has the watermark's epoch.

**Requests above the budget queued until they timed out.** A pool could have 2,048 units in flight, while a saturated
device gives that class 2% of its time. Writes to a hot block then waited for each other, and reads for those writes. The
window now halves whenever such a request is older than 100 ms, and grows by a tenth of what it admits.

**Standbys refused writes that had no other way to a quorum.** A write beside a dead replica still counted as a hedge
while the connection attempt was pending, and hedges may use only half of the space. Also, standbys were priced by IOPS
alone, so they gathered on the fastest servers, which have the least free space. They are now priced by space too, and a
standby at 60% ends the grace period.

Wrong guesses:

- The per-block write lock. It explained 4% of the late writes, so overlapping writes are still not pipelined.
- Fence timeouts. The writes that seemed late in the epoch change had waited for a standby in the previous epoch.
- Unshaped Raft and layout writes. They were 0.2% of the written bytes.
- "Never healthy" in the simulation. The benchmark skipped a manager that was stalled at the sampling instant.

## Repair time

With those changes, real processes met every window, but the repair did not finish in 85 s. The simulation finished
it in 30 to 50 s, and hid two causes.

**Concurrent creations stranded capacity.** The runner creates eight pools at a time, and the simulation one. Eight
managers saw the same bids and bought all IOPS of the slowest servers, so the pools that need only capacity landed
elsewhere. An award for growth now carries the utilization that its plan expects, plus a tolerance, and the ledger
rejects it beyond that. A bid still reserves nothing.

| Measured, 3 or 4 runs each | Capacity sold on the slowest servers | Their IOPS sold |
|---|---|---|
| Before | 31% to 98% | 83% to 95%, mostly 95% |
| Tolerance 5% | 44% to 82% | 84% to 95% |
| Tolerance 2% | 53% to 82% | 71% to 92% |
| Tolerance 2%, twice the stranding price | 2% to 80% | 6% to 92% |

With 3%, and the eviction chains of [market.md](market.md) available, nine of nine repairs needed no eviction.

**Pacing lost device time.** Background work started only on an idle device. A real process wakes up late, and each
time the device stood still: it was 80% busy while repairs got 1% to 3%. With a lead of 1 ms it is 93% to 100% busy. At
half the capacities, 67 of 157 moves were done 46 s after the fault; afterwards all were done in 24 s (one run each).

## Hedging under long stalls

Simulated with stalls of 2 ms on average, one seed per cell unless stated. Cells are the late requests in the worst window
of the 10 ms pools; 1% is a miss.

| Variant | Devices 25% busy, stalled 10% | The repair above, stalled 5% |
|---|---|---|
| Default | 0.53% | 0.44%, 0.49% |
| No batching delay on standbys (commit "Try hedged writes without a batching delay") | 0.37% | 0.40%, 0.98% |
| The same, hedging at 0.35 of the target | 0.39% | 0.59%, and one collapse to 87% |

Neither was kept. In the collapse every device stayed saturated. A hedge now goes only to a member whose reported latency
is below the hedge delay, or an eighth of the wait so far. Hedging at 0.3 with 7% stalls, over four seeds, the worst window
had 0.85% late requests with that rule, and 1.37% without. The collapse did not recur with or without the rule, after a fix for nearly full stores,
so its cause is not established.
