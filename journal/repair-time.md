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

## The state of 0.2.0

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

## Where the time goes

The figures below are simulated with `slo_benchmark --repair-only --verbose`. We expected polling periods, commit rounds
or a limit on concurrent moves. After a rack failure none of them matters: the last server is 100% busy until it ends.
It is a disk of the slowest generation. At 80% sold the fastest have sold 93% to 100% of their capacity, the middle ones
fill up during the repair, and the last bidders find room only on the slowest. And the last bidder was the pool with the
most data per granted byte, because its grace period was the longest.

| Change, each added to the last; times the bound on seeds 201 to 203 | `rack_silence_full_promise` | `rack_loss_mixed_copies` |
|---|---|---|
| Before | 4.3, 3.4, 2.9 | 3.4, 3.2, 3.6 |
| Fuller pools bid up to 0.1 s earlier | 4.3, 3.6, 3.2 | 3.1, 2.6, 2.9 |
| Heartbeats share the start of a silence | 2.9, 2.1, 2.2 | 2.4, 2.7, 3.1 |
| The bids spread over 0.6 s instead of 0.13 s | | 2.3, 3.4, 1.8 |
| Fetches divided by the square of the sources' speed | | 1.9, 3.0, 1.7 |

The order alone did little, because managers noticed the silence 0.4 to 0.7 s apart. The final delays are up to 0.25 s
by fullness and 6 ms per server of the fleet, at most 1.5 s, so that a storm stays about as spread out as before.

| Also tried | Result |
|---|---|
| The shaper gives repair reads an eighth of the weight of repair writes | 2.3, 3.0, 1.6: like the squared weights, which change no scheduling |
| A second sample of bids if the plan has a straggler | Mean of three seeds 2.28 to 2.22; not worth the messages in a storm |
| Copy time price 1,000 instead of 300, or contention price 1 instead of 3 | The worst seed rose from 3.0 to 6.0 and 5.2 |
| A price on two slow replicas of a 2-copy shard in small fleets | No gain in the two slow-disk scenarios |

## The result, and what is possible

The bound assumes that any server can read or write any byte. `bench/repair_optimum.py` solves for the best destinations
and sources within the rack and capacity limits. Fresh seeds 301 to 305; means, and the worst in parentheses:

| Scenario | Before, over the bound | After | Seconds from the fault, before and after | Optimum over the bound | After, over the optimum |
|---|---|---|---|---|---|
| `noisy_rack_failure` | 1.0 (1.2) | 0.8 (0.9) | 9.6, 8.8 | 1.1 | 0.8 |
| `noisy_tenants_slow_member` | 1.0 (1.4) | 1.0 (**1.7**) | 7.0, 7.3 | 1.3 | 0.8 |
| `peak_rack_silence` | 1.2 (1.6) | 1.2 (**1.51**) | 7.6, 7.7 | 1.0 | 1.2 |
| `rack_loss_mixed_copies` | 3.3 (4.4) | **2.2 (2.4)** | 7.6, 6.9 | 1.0 | 2.2 |
| `rack_silence_full_promise` | 3.8 (4.9) | **3.0 (3.6)** | 12.7, 11.2 | 1.1 | 2.7 |
| `noisy_slow_disk` | 3.6 (4.6) | **2.7 (3.0)** | 7.1, 7.3 | 9.9 | 1.1 |
| `slow_disk_at_peak` | 2.1 (3.0) | **3.0 (5.0)** | 7.4, 8.1 | 1.7 | 2.0 |
| `three_racks_server_kill` | 9.3 (15) | **7.6 (9.9)** | 7.6, 8.0 | 7.4 | 1.3 |

Five of eight still miss 1.5, and the fresh seeds gained less than those of the tuning. Where one server fails, a seed
chooses another one before and after, so those rows show neither a gain nor a loss. Noisy tenants use up idle time that a
repair takes back, so both bounds are too long for them. One of these runs of `noisy_slow_disk` missed one window.

- With three racks, no choice of servers reaches the goal.
- After a rack failure the optimum ignores IOPS grants, and how much of the gap they explain is not known. One shard takes a
  slow disk 0.45 s in `rack_loss_mixed_copies`, of a bound of 0.67 s.
- An evacuation does have control latency. In the log of seed 303, a poll told one manager of the slow disk 0.9 s before
  the server's periodic check told the rest. Two managers on the slow server started another 1.0 and 1.6 s later. Both are unfixed.
- `busy_repair` fell from 4.0 to 3.2 (one seed; 2.7 measured once on a loaded host). All devices are 85% to 100% busy, but
  on all but the slowest the repair gets 9% to 23% of the units. Its small pieces probably cost a full store more than their size.
- The detection of a slow disk after 63 s did not reproduce: with every process stalled half of the time, for 1 or 20 ms on
  average, the first move came after 5.3 to 6.1 s.

## Pools that stay degraded with three racks

`slo/three_racks` stays degraded in 9 of seeds 1 to 20. An exact integer program over the failed server's rack, free to
move every replica, finds a placement for just the 11 that heal. Seven of the others need 105% to 118% of the rack's
capacity. Two need 95% of its capacity and 96% of its IOPS, and do not fit even with all steerable reads passed to other
racks. They would fit only by keeping the capacity reserve for good.
