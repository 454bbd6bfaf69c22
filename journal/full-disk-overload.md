# Full disks after a rack failure

`full_disk_repair.json` sells 80% at a write cost of 1, and then loses a rack. Its attainment was 0.13 (0.4.1: 0.36 to 0.49), requests took up to 69 s, and the
repair nearly stopped. Figures are **simulated**, one run each, unless marked as measured. *Half* and *quarter* are the scenario with that part of its servers and
pools. Measured runs shared a busy machine.

## Where the device time went

The surviving disks have 65,800 units a second, and the tenants send 45,100. The rest decides. Shares of each disk's time in the half fleet, 35 s after the failure:

| Disks | Full | Tenants' units | Write-backs | Repair | Busy |
|---|---|---|---|---|---|
| 600 IOPS, which log nothing | 65% to 69% | 0.80 | 0 | 0.02 | 0.81 |
| 900 and 1,300 IOPS | 71% to 75% | 0.75 | 0 to 0.29 | 0.05 | 0.79 to 1.0 |
| 2,800 IOPS | 88% | 0.70 | 0.40 | 0.03 | 0.99 |
| 3,400 IOPS | 85% | 0.77 | 0.36 | 0.02 | 1.0 |

Hedges and standby writes were 3% of the writes, and nothing was late. Two things went wrong:

1. **Write-backs took all idle time,** and left repair its floor of 2%.
2. **The collapse began when the fast disks passed 85% full.** Until then a full log caused strays. From then on commits waited for write-backs, on a disk that
   those strays had fragmented. A tenant's unit cost 1.67, against 1.45 with the log alone and 1.3 with strays alone. Writes to standbys, retries and new epochs
   then added 25% more writes on all other disks. They were a consequence, not the cause.

`store_benchmark units` with the scenario's mix, in units per write and per read:

| Placement | At first | Once fragmented: 72%, 78%, 82% and 85% of the device | Reads | Write p99 at 95% busy |
|---|---|---|---|---|
| Log | 1.87 | The same | 1.05 | 2 ms |
| Strays | About 1.3 | 1.3, 1.56, 1.70, 1.93 | 2.3 | 20 to 50 ms |
| Strays, but single blocks in the log, at 84% | 1.54 and 1.69 in the first two periods, where strays cost 1.67 and 1.93 | 1.98 | 2.0 | As strays |

So strays are a loan: they halve the cost for about one rewrite of the disk. Below 90% of the capacity (85% of the device) they never cost more than the log.

## Changes

| Half fleet, each change added to the last | Missed of 126 | Longest request | Redundant after |
|---|---|---|---|
| Before | 43 | 23 s | Never |
| No commit waits for the log (a trial, up to 95% full) | 0 | 293 ms | Never |
| Repair gets every third turn of the write-backs | 6 | 363 ms | 36 s |
| Instead of both: an overflow suspends the log, and repair gets a quarter of the write-backs' time | 6 | 153 ms | 31 s |
| Single blocks stay in the log; repair gets three quarters where the log may be suspended; it resumes after 5 s | 3 | 112 ms | 27 s |

The whole scenario went from 84 missed windows of 252, a request of 26 s and no redundancy, to none, 246 ms and 34 to 35 s (seeds 1 and 2).

| `full_disk_repair.json`, measured on 16 cores | Attainment | Longest request | Late in the last three windows |
|---|---|---|---|
| The suspension and a quarter of the time | 0.937 | 387 ms | 2.9%, 5.2%, 9.2% |
| Also single blocks, and three quarters | 0.948 | 659 ms | 0.08%, 0.9%, 3.5% |

Both include the grouped host records, which the figure of 0.13 does not.

**Only a disk that will stay below 90% full suspends its log.** The server predicts its fill for the time when it is sold out, because a repair fills it within seconds.
With 97% of each volume written, disks that had suspended their log at 89% ended at 2.6 units per unit, where the log alone costs 1.5.

**A disk that has been overloaded for 5 s gives repair 10%.** In that fleet the rack returned after 25 s. With 2%, 31 of 44 moves were unfinished 50 s later, and each
kept a fourth copy of its writes going. With 10%, 7 of 47 were left after 70 s, and the late requests had begun to fall. From the first second on, 10% started the collapse 5 s earlier.

| Other fleets at a write cost of 1: seconds until redundant; missed windows | Before | After |
|---|---|---|
| `mixed_small.json` | Over 40; 1 | 23; 1 |
| Generated with `--nominal --traits full`: 6000 | 28; 0 | 22; 0 |
| 6001 | 15; 0 | 14; 0 |
| 6002 | Over 28; 3 | 20; 1 |
| 6015 | 23; 0 | 18; 0 |
| 6024 | 20; 0 | 21; 0 |

The generated volumes are 95% written, so their fast disks keep the log. While the prediction counted standby data too, `mixed_small.json` was not repaired after 40 s.

## What failed

- **Suspending up to 92% full.** A fleet that ends at 91% was redundant after 23 s instead of 41 s; measured, 0.4.1 takes 26 s. But with half its capacity, which
  doubles the speed of fragmentation, 5% of the requests were late from 30 s after the repair on, and rising. With the log it met every window to the end. A run of 70 s hid this.
- **A larger share for repair on disks that cannot suspend their log.** Half of the write-backs' time shortened three repairs by 2% to 19%, and missed 3 windows instead of 0.
- **No log below 80% full.** Disks that passed 80% during the repair began to log when they were already fragmented: 21 missed windows instead of 6.
- **Steering reads away from busy disks,** by 4 ms more in their reported latency. It moved a fifth of their reads. The strict pools have all replicas on those disks.
- **Logging by size** (up to 4 or 8 blocks) ends at the same cost as strays.
- **Smaller commits** (40% of the bytes) halved the late requests of the 12 ms pools, and made the 30 ms pools miss instead.
- **Choosing a repair's sources by their idle time** instead of their IOPS changed four repairs by -6% to +6%.
- **A share for repair on disks that sell their true cost** gained under 7% in three scenarios, and raised their longest request. They keep the old order.

## What remains

- **The scenario is not sustainable.** Lateness rises in its last 10 to 20 s. The repair is complete, but the fastest disks need 102% to 110% of their time with the log, and strays
  last for about a minute. They then run 95% to 98% busy, and the 12 ms pools miss. The slow disks are 80% busy, but have sold their IOPS. Only less work helps: about 8%.
- **Disks above 90% full that need more than their time still collapse,** with requests of up to 46 s. An open-loop tenant sends no less, and the standbys only add writes.
  Letting a late replica drop the writes that a standby has acknowledged would turn hedges into relief. It needs a cancellation frame and later synchronizations, and was not built.
- **Disks that end above 90% full are repaired more slowly than by 0.4.1,** which always made strays of large writes: after 41 s instead of 26 s in the fleet above.
- **Repairs take 1.9 to 4.9 times their bound on full disks, not 1.5.** In five traced scenarios the disks were 91% to 100% busy throughout. The bound uses the idle
  time before the failure, 42% to 55%. The lost rack's load takes about 8 points of that, disks that pass 55% or 70% full begin to write back, and repair gets 15% to 30%.
  In `rack_silence_full_promise.json` only the four slowest disks have room, and are 99% busy while the others are 55% busy. Pacing is the limit in neither case.
