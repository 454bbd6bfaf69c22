# Random scenarios

The scenario files share a few pool shapes, and all had been seen during tuning. A throwaway generator drew about 150
others for `slo_benchmark`: 15 to 21 servers in 3 to 10 racks, the slowest with 250 to 500 IOPS and 2 to 4 ms; 70% to 80%
of the IOPS sold; targets of 10 to 100 ms; 0% to 100% writes; requests of 4 to 256 KiB; Zipf exponents up to 1.2; up to 95%
of the promise; and a failure or drain. Every figure here is simulated, with one seed per scenario. Placement differs
between variants, so **differences below a factor of two are noise**.

## Faults found

**A write failed on a healthy cluster.** Sequential writers saturated a slow disk with requests within their grants.
Another pool's requests had been queued above its grant, and waited until the 25 s timeout while that grant went unused.

| Option | Result |
|---|---|
| A floor of 25% for requests older than 2 s | A 10 ms pool beside an overloading one had a p99 of 120 ms. |
| Dispatch an overdue request whenever its pool's grant has tokens | 22 ms, because a whole burst of tokens goes first. |
| **Give it the tokens and a deadline, like a new request** | Under 10 ms, and no timeout. A request above the budget needs a full bucket; otherwise a deep queue lost its share of idle time. |

**Admission accepted a 10 ms target on a disk with 250 IOPS.** The prediction counted the device latency, 2 ms, where the
request itself takes 4 ms, and one request ahead of it, where the device holds two. With both corrected, 42 scenarios
missed 7 windows of 1,548 instead of 12.

**Reads of one block saturated a disk.** 600 reads a second reached a shard whose only live replica had 600 IOPS, and the
longest took 8.5 s. A server now caches up to 4 MiB of repeatedly read blocks, and that scenario misses no window. Over 56
scenarios the cache changed nothing measurable: 31 missed windows with it and 19 without, of 2,048.

**A repair looked like saturation.** The long write batches of [store-write-cost.md](store-write-cost.md) also began when a
repair filled a device's idle time. In a half-size `busy_repair` with 4% stalls, the 10 ms pools' write p99 rose from
5.5-5.8 ms to 6.8-7.4 ms over 7 seeds. They now require that no repair or scrub got idle time for 100 ms: 5.8-6.2 ms.

## Tried and not kept

| Variant | Missed windows, against the default | Reason |
|---|---|---|
| Pace lax pools like background work | 19, 12 | No gain |
| Price a slow device by its share of the target | 21, 7 | Tight pools crowd on the fast disks |
| No batching and an earlier deadline for hedges and for writes that waited for a lock (commit b3d5c13) | 18, 10 | No gain |
| Requests above their grant pass granted ones with slack (the same commit) | 15, 10 | No gain |
| A hedge budget of 15% | 31, 32 | No gain |
| Add 8 times the square root of the IOPS to the congestion price (commit 4afd7fa) | 22, 45 | It spares slow disks from skew, but strands their IOPS: applied only where IOPS are the scarcer resource, it left a replica short of IOPS in 26 of 70 modelled rack failures, against 4 |

## What remains

The 56 scenarios, 12 of them chosen because they had missed, still miss 37 of 2,048 windows. Those examined have one of
two causes. With an exponent of 1.2, a sixth of a pool's writes go to one block and wait for each other. Or skew and a
repair push a disk of 250 to 500 IOPS past 85% while it holds a pool whose target is a few of its service times.

Forty further scenarios, run once after these changes, missed 25 windows, and 36 of them missed none. One accounts for 16:
a drain left a rack 90% sold, and uniform writes of mixed sizes cost its nearly full disks about 1.5 units each.
