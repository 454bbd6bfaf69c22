# One budget and one limit over many gateways

Each gateway gave a pool its whole budget, and all volumes of a gateway shared one queue for it. Three things followed:

- A tenant on 12 gateways raised a bystander's p99 from 49 to 392 ms (real, four disks of 300 IOPS, target 100 ms). It was 93 ms before the last change below.
- A busy volume raised the p99 of a quiet one to 700 ms (simulated). All of these requests counted as above the budget, so the pool reported no miss.
- Nothing limited a pool, so tiers could not be sold.

## What each change gains (simulated)

`cluster_test --gtest_filter='*OverloadedPool*'`: 12 volumes of a pool of 100 IOPS want 960 writes a second. The bystander sends 80% of
its own promise, and the quiet volume 5 writes a second. Each cell has the p99 in ms of the first 10 s, and the worst of the next three windows.

| Design | Bystander, 12 gateways | Without a manager | Quiet volume, 1 gateway | 12 gateways | Without a manager |
|---|---|---|---|---|---|
| Before | 1,378; 1,550 | 1,167; 1,468 | 747; 715 | 1,439; 2,198 | 1,166; 1,645 |
| Only a bucket per volume, and the manager's shares | 676; 38 | 1,167; 1,468 | 149; 30 | 1,442; 35 | 1,166; 1,645 |
| Also: no spare IOPS for a volume with a backlog, or while the granted tier is late; volumes take turns | 93; 38 | 113; 70 | 74; 33 | 36; 33 | 88; 78 |
| Instead: none for a pool with a backlog, or with a quarter of its p99 queued; priority for a volume without a backlog | 86; 36 | 86; 45 | 69; 31 | 39; 33 | 55; **125** |
| That priority only below an equal part of the grant | 86; 37 | 86; 48 | 69; 31 | 45; 35 | 55; 38 |
| And only while the pool has under a quarter of its p99 queued (chosen) | 52 | 43 | 35 | 38 | 40 |

The last row has only the first window; the test requires all to be below 100 ms.

## Why the servers did not protect the bystander

We expected the grants to do that, because the shaper already counted each pool against its grant. But requests beyond the grant took the
unsold IOPS, with the same deadline. Grants and unsold IOPS add up to the whole device, and a write costs more than the unit that it
is charged. So the queue with deadlines grew until it held the flooding pool's whole depth. The bystander's own random peaks found the unsold
IOPS gone, and waited behind that queue.

The same mechanism explains why [a narrow hot volume](volume-width.md) delayed other tenants. In `bench/slo/raised_target.json`, they now miss
0 of 100 windows; a forced width of 8 had given 23 at 81% sold. The hot pool still misses all 4, with a write p99 of 672 ms. An eighth of
its load is 750 units a second for each replica, and some of those disks have 600 IOPS. No order of requests helps there, only a wider
volume, and nothing restripes one yet. `pool set --iops` names such volumes.

A wrong guess: that a volume without a backlog on a server is a quiet one. A busy volume whose depth waits on another server has none either.
It kept the priority, and the grant's debt stayed at its bound.

## Dividing the budget

| Option | Verdict |
|---|---|
| Fixed equal parts | A gateway with half of the demand gets 1/250 of the budget. Not built. |
| Parts in proportion to the last report | A pool within its promise is marked above it for a second after each shift, and its misses then go uncounted. Not built. |
| Tokens leased from the manager | The promise would depend on the manager. Not built. |
| **No division until the pool as a whole exceeds its budget; then max-min fair shares that expire after 3 s** | Chosen. The servers cover the first two seconds, and the time without a manager. |

A pool at 100% of 1,000 IOPS on 250 gateways, of which another sends half every 3 s, has a p99 of 11 to 13 ms for a target of 25 ms,
with and without a manager, as before the change (simulated, beside a pool that saturates the disks).

The sum of the gateways' latest rates cannot tell an overload from a shift: the old rate of one and the new rate of the other add up to
twice the promise. So `RateExcess` spreads each report over its interval, and runs one token bucket over the result, 1.2 s behind.
For the same reason, the manager holds a report with late requests for 1.2 s. Otherwise the start of each overload is a missed window of
the tenant that caused it. A pool with a single gateway thread skips that wait.

Two failures on the way:

- An idle volume kept a share from an earlier overload for 5 s, and that share replaced the gateway's bucket. Idle volumes now get none.
- A volume that waits for its window uses little, and so looked quiet. It now reports that its bucket was empty.

## Dividing a limit

A limit uses the same division, but always. A consumer that is not throttled gets twice its use plus an equal part, so that idle ones
cannot all start at the whole rate. One that has to wait reports at once, and again after 100 ms while its share changes by over 25%. What the
pool still uses beyond the limit is repaid over about 4 s.

| Closed loop at `--max-iops 500`, simulated | 1 gateway | 4 | 12 | 100 |
|---|---|---|---|---|
| First 10 s | 504 | 505 | 505 | 529 |

With 100 gateways it was 600 at first: the manager reused the pool's fair level for 2 ms, in which all of them had asked. Lowering a limit from 300 to 50
gave 44.5, because the use under the old limit was repaid at the new one.

Real, fio and `block_load` for 12 s through three gateways (`tests/integration/test_rate_limits.py`): 151.4 and 151.7 of 150 IOPS at depths
1 and 32, and 8.10 of 8 MiB/s.

What remains: when 60% of a limit moves to another gateway, the first one's share lasts until its next report. At 80% of the limit,
the p99 was then 1 s (simulated). Only exceeding the limit would avoid that.

## Cost elsewhere (simulated)

Generated seeds 7100 to 7115 missed 7 of 1,028 windows before, and 8 with all but the last change of the first table. The further miss (seed 7103)
is the first second of a noisy tenant's burst on a link that it shares with the victim. It depends on the random phase of that burst:
with the burst forced to start at once, the victim has 0.8% to 1.0% of its requests late before the change, and 0.8% to 1.1% after it (three seeds each).
