# Scenarios and benchmarks were relaxed after failures

**Found by** an audit of the tests' history.

| Change | Now |
|---|---|
| `--untimed` dropped the healing times and tolerated failed status queries. | 11 of the 14 scenarios also run in simulated time, with both checks. |
| p99 from 2 s to 20 s, and `within_s` from 20 to 120 | The files have the first values, which the simulated runs check. Only `--untimed` extends them. |
| `full_fleet_repair`: 85% sold and two drains instead of 90%, and 55 s instead of 45 | Restored, and run in simulated time. The replacement stays, as `repair_after_drains`. |
| `server_arrival`: 55 s instead of 35 | Restored |
| `rack_shortage`: 50 s instead of 35 | The limit is restored, and the run lasts 44 s. |
| `catch_up` paused another server. | Restored |
| `silent_rack` got a warm-up. | `silent_rack_after_attachment` has none. |

Two of the earlier tests were wrong:

- `rack_shortage` ended at 35 s. Its writes are blocked until a rack arrives at 8 s, and a pool must report a missed p99 for
  30 s. A pool that was healthy at the end would have given a wrong report.
- `test_interruptions.py` counted one copy too few when the killed manager was also the move's destination. That replica is
  lost and must be copied again.

**Left.** `interrupted_copies`, `server_return` and `silent_corruption` need stop points, clones and stored data, which
`slo_benchmark` lacks. Their times are checked only by a run without `--untimed`.
