# Time to full redundancy in a small fleet

The goal is 1.5 times the time in which the fleet's idle devices could read and write the lost data. Measured repairs
took 1.3 to 4 times that for racks, and 2 to 7 times for single servers.

## Detecting a slow disk

A disk that had turned 10 times slower was once evacuated after 45 s. With only the fastest generation that reproduced on
real processes (29 s), but not in the simulator. A period counted as slow only if its fastest operation was late, and a
throttled disk serves the first operation after a pause at once. Timer lateness also multiplied the threshold instead
of adding to it. Correcting only that gave about 14 s (measured). A period is now slow if 70% of its operations are
late. The probes of one block had also declared the disk recovered, so they now take 2 ms of declared time.

Simulated, the first move comes after 5.3 to 6.0 s instead of 8.4 to 11.7 s. Measured, it comes after 5.5 to 7.0 s
(six runs). On a saturated host, whose own delays exceed
the disk's, detection still took 63 s (measured).

## Changes

Simulated at full load with `slo_benchmark`; time from the first move over the bound, as the mean of seeds 1 to 4. This
bound uses the measured device load before the fault. Each column adds to the one before.

| Scenario | Copy time priced by real bytes, weight 30 | Weight 300 | Fetches divided by the sources' speed |
|---|---|---|---|
| `peak_rack_silence` | 1.41 | 1.06 | 1.16 |
| `rack_silence_full_promise` | unfinished after 9 s in some seeds | 2.86 | 2.92 |
| `slow_disk_at_peak` | 4.64 | 4.88 | 1.06 |
| `noisy_tenants_slow_member` | 2.26 | 2.12 | 0.64 |

The last change also changed which disk the seeds slow down. In seconds, the two evacuations fell from 4.9 to 2.2 and
from 6.7 to 1.6. Each new replica had sent its first eight batches to all sources alike, the slow disk included.

A high weight strands IOPS: at 150, the market model, which has no read shares, left two replicas short. So it applies
only if a bidder can shift reads.

Three smaller changes concern the decision. The manager wakes at the end of a grace period instead of polling. The period
is 5 s x sqrt(1 + GiB), not 5 s x (1 + sqrt(GiB)), by which the pool with the most data bid last and got the slowest
servers. Servers of one rack that fall silent within 3 s share one period, because a new manager noticed the second one
late. At a light load, `rack_silence_full_promise` was redundant after 12.4 s; with read shares after 9.6 s; with the
first two changes after 8.4 s. The third gained 0.3 s.

## What remains

Fresh seeds 201 to 205, mean and worst:

| Scenario | Seconds | Over the bound | Limit |
|---|---|---|---|
| `noisy_rack_failure` | 4.2 | 0.6, 0.9 | |
| `noisy_tenants_slow_member` | 1.6 | 0.7, 1.2 | |
| `peak_rack_silence` | 2.9 | 1.1, 1.3 | |
| `slow_disk_at_peak` | 2.1 | **2.3, 3.0** | Not isolated |
| `noisy_slow_disk` | 1.3 | **3.2, 3.7** | Not isolated; the bound is 0.4 s |
| `rack_loss_mixed_copies` | 2.2 | **3.2, 4.5** | Not isolated; the bound is 0.7 s |
| `rack_silence_full_promise` | 10.2 | **4.3, 5.9** | Only the four slowest disks have room for a third of the replicas |
| `three_racks_server_kill` | 3.2 | **17, 28** | Only one rack can take the copies, some after evictions; the bound is 0.25 s |
