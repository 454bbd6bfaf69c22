# Shaper, hedging and latency admission

Unless marked as measured, figures are simulated: `slo_benchmark` (tests/slo_model) runs a scenario file on the production
servers and gateways with emulated devices. Current results are in [journal/figures-0.3.0/slo.md](figures-0.3.0/slo.md).

## Alternatives, each by itself

`noisy_rack_failure.json`: 80% sold, pools at 90% of their promise, one tenant at ten times its promise, one rack of ten
killed, each process stalled for 1% of the time. Three seeds of 115 windows. The variants are in commit 409d15d, selected
with `FEDPOOL_VARIANT`. The default's misses here are the standby stall described below, which was fixed afterwards.

| Variant | Missed windows | Write p99 of the 10 ms pools, ms | Their longest request, ms | Noisy tenant, times its promise |
|---|---|---|---|---|
| **Default** | 2, 1, 1 | 4.0-4.3 | 29-130 | 4.7-5.3 |
| No shaping | 111, 113, 100 | 1,198-1,775 | 3,372-4,066 | 6.5-8.3 |
| mClock tags, weights 2:1:1, no pacing | 12, 11, 13 | 11.4-15.9 | 208-560 | 8.0-9.0 |
| No write batching | 22, 23, 21 | 7.1-10.1 | 314-596 | 1.7-1.9 |
| No pacing of background work | 3, 1, 1 | 7.2-7.7 | 142-194 | 8.0-8.2 |
| Repair fixed at 10% of each device | 21, 4, 23 | 4.6-14.4 | 99-181 | 3.7-4.8 |
| No standby writes | 32, 34, 35 | 5,465-5,971 | 7,575-8,031 | 4.1-6.0 |
| No hedge for a late but responsive member | 2, 0, 1 | 4.1-4.2 | 124-214 | 4.7-5.3 |
| Reads from a random replica | 1, 1, 1 | 4.9-5.2 | 108-122 | 4.8-5.4 |
| Store with a separate metadata log | 1, 3, 5 | 5.9-6.7 | 94-138 | 3.3-3.6 |

mClock guarantees a rate, not a latency: a request that arrives early for its reservation competes with repair by weight.
Our variant is a simplified one and its weights were not tuned. Pacing is a real trade: it takes a third of the noisy
tenant's surplus and cuts the others' p99 by 40%.

## Feeding the device

A permit is issued while the declared service time in flight is below the device's latency plus 2 ms. Completions drive
it, so a slower device needs no calibration. Background work also waits until a device of the declared speed would be
idle, which leaves a token-bucket device's burst allowance to the tenants. A faster device would never show itself under
that rule, so pacing is lifted for a short probe every 20 s.

The first version learned the latency only from operations on an idle device. On a shared host disk that stayed 10 ms
late, it had no such samples, which probably caused the 23 s writes of one pool there (measured). The limit now grows with
the lateness of all operations: 92% of the declared IOPS at 14 times the declared latency.

## What went wrong, in order

1. **Unbalanced placement.** Attainment at the full promise was 0.75 because the fastest servers were sold out
   ([market.md](market.md)). Balanced: 1.0.
2. **Write cost.** A small write cost 1.15 units at 50% full and 1.6 at 95%, so a rack failure saturated the fleet. A busy
   device now holds a write for up to a quarter of its slack, or until six wait, and the store commits them together.
   Utilization of the slowest disks fell from 0.61 to 0.41, and of the fastest from 0.85 to 0.62. `peak_rack_silence`: 0.33
   to 0.65.
3. **Hedges fed the overload.** A member that reported a long queue was bypassed without spending hedge credit. Once all
   did, every write also went to the standby, and the fleet never recovered. A member is now bypassed only if it reports
   more than all others together. With half the credit and a delay of 0.5 instead of 0.4 of the target: 0.65 to 0.98.
4. **Full disks.** `busy_repair` stayed at 0.37: fragmented free space defeated the batches. The fix was in the store
   ([store-layout.md](store-layout.md)): 0.85. Spreading the repair, sizing its pieces by the tightest target on the device,
   and admitting nothing above the budget while such a request is older than 0.5 s gave 1.0 together. The last also ended
   the noisy tenant's own 25 s write timeouts on its hottest block.
5. **Standby space.** A two-copy shard writes to its standby throughout a move, just when repair grants take the ungranted
   capacity. Writes stalled for 1.6 s. Standbys may now borrow up to a tenth of a store that is under 70% full: 2, 1 and 1
   missed windows became none, and that pool's longest request 45 ms. Unbounded borrowing was rejected, because a bystander
   could then find its granted space taken. On full disks the stall remains.

## Admission

The prediction is the p99 of an M/D/1 queue of the grants with an equal or lower target. Counting every granted read would
keep 10 ms pools off 600-IOPS disks, whose capacity a full fleet needs; gateways steer reads away, so a quarter is counted.
It ignores batching, hedging and the device's burst allowance, and so is 1.2 to 2.2 times the result. That margin is kept
for failover, fragmentation and host jitter, so admission does refuse some targets that a quiet fleet would keep.

## `busy_repair` on real processes

[busy-repair.md](busy-repair.md) has the diagnosis of these failures. Simulated, six runs gave 0.977 to 1.0. Measured, it
did not pass. In two of three runs, writes of the two-copy pools
stalled, most likely on a standby that other shards had filled. With half of the standby space guaranteed to voting
standbys, two further runs had no stall above 1.2 s. But they shared a host that was 70% to 79% busy and scored 0.68 and
0.84, with the 10 ms pools getting later after the repair. The simulation shows the devices at 84% to 94% by then, so
hedges caused by host jitter may be enough to saturate them.

| Measured alone | `busy_repair` attainment | Healthy after, s | `rack_failure` attainment |
|---|---|---|---|
| 3fb2d6d | 0.977, 0.966, 0.974 | 64, 33, 69 | 1.0, 0.980, 0.946 |
| 5a4797a, with the space for voting standbys and other changes | 0.991, 0.880, 1.0 | 77, over 85, 50 | 0.951, 1.0, 0.889 |

The longest request in `busy_repair` fell from 25 s to 5.2 s. The second set had almost no steal, so the host does not
explain it. Its third run failed the read gate for the noisy tenant; the runner does not distinguish an error from a read
that is unanswered 45 s after the load. Next: diagnose that, and stop hedging on saturated devices.

A fourth run, with 431 s of steal, scored 0.814, and its longest scored request took 13 s. It had no read error, but the
noisy tenant's requests took up to 17.5 s. So the likely cause is that requests above the budget reach the 25 s deadline.
