# Scale

The design target is 18,000 servers in 45 racks with 4,000 pools. Each figure below is from one run.

## Large fleets

Above 720 servers, most calls to a new peer need a new connection. Such a fleet sends fewer messages and reacts to silence
later, so that an overload does not feed itself. Reads and writes do not wait for any of these timers after a single failure.
`src/membership/fleet_policy.h` holds the values.

| | Up to 720 servers | Above |
|---|---|---|
| Heartbeats to a leader | From every follower, every 0.4 s | From one follower, which tells the others of a miss |
| A manager notices a silent member within | 3 s | 21 s, or 6 s after a gateway reports blocked writes |
| Silence timeouts grow by 16 times the | Median round trip, up to 4 s | Recent peak round trip, up to 16 s |
| Shortest grace period of a replica, of a standby | 5 s, 3 s | 15 s; with several silent servers 15 to 35 s, depending on the pool |
| A pool's `used_bytes` is refreshed every | 5 s | 30 s on average |
| A manager that has restarted starts no repair for, unless writes are blocked | 20 s | 90 s |
| A gateway that reaches no manager asks the members at their present addresses | At once | Every 8 s |
| It searches the fleet | At once | Also waits 10 ms per server, at most 30 s |
| Racks of a pool with N replicas | 7 | 1 + 0.4 x sqrt(N), at least 5 |
| A bid counts the load as a source of a rack's repair | No | Yes |
| Placement also prices the time of a later repair | No | Until the fleet is 82% sold |

## Real hosts

`bench/scale/full_fleet.json`, run as in [scenarios](../../docs/internals/testing.md#several-hosts): 18,000 server processes and 4,000 pools,
80% sold, on 180 virtual machines of 4 vCPUs, with emulated disks of 6 to 11 GiB on tmpfs and TLS between hosts. Every
pool has a verified load of 2 to 6 requests a second on 1 to 16 MiB of data. Single servers restart, die,
pause and drain. Then the network cuts off the four hosts of a 400-server rack for 55 s. Last, every process is killed and
restarted.

**The load is light:** 8,600 requests a second, or 0.07% of the sold IOPS, on 6 GiB of data. It was
[lowered from 16 times as much](../overload.md#the-load-of-the-full-run) after runs that saturated their hosts. So the run
tests the control plane, not the data path or the speed of repair. Its runner repeated a failed administrative command for up to
120 s; the present one does not. The run has not been repeated with version 0.3.0.

| Measured at e643ad6 | Target | Result |
|---|---|---|
| All servers started and listed | | 9 s |
| 4,000 pools and volumes created | 60 s | 43 s |
| Wrong data, overcommit, I/O errors | none | none |
| Pools with a replica on a failed server | about 600 | 648 |
| Bytes moved per byte lost, in 17,751 moves | 1.1 | 0.98 |
| Rejected awards, unused grants per move | 0.2, 0.01 | 0.000, 0.000 |
| Decision to replacement grant, worst | 5 s | 1.2 s |
| Rack failure to full redundancy | | 58 s |
| Moves, manager changes in untouched pools | 0, 0 | 0, 0 |
| Bystander attainment | 99.99% | **65.9%** |
| Longest request | | 137 ms |
| Pools degraded 40 s after the rack's return | 0 | **2**, both for their p99 of 10 ms |
| Cold start until all data is read back | 60 s | 24 s |
| `cluster status`: under load; with the rack silent | 1 s | **0.9 to 1.1 s; 1.1 to 1.6 s** |
| `server list`, `pool list`, worst with the rack silent | 3 s | 1.5 s, 1.5 s |

One shard had a replica in the rack and another on the server that had died 24 s earlier. It had no majority until the rack
returned, which decided the time to redundancy. No request failed for it. During the cold start, `pool list` took 20 s.

The hosts limit the attainment. A core runs 25 servers and a part of a user-space network tunnel; the median host was 26% to
37% busy, and the worst lost 42% of its time to CPU steal. In the same run, `bench/scale/measure_round_trips.py` sent 4 KiB to
three random hosts and waited for their echoes. That involves no fedpool code, but shares the hosts with it.

| Measured | Target of 10 ms (1,240 pools) | 25 ms (2,760 pools) |
|---|---|---|
| Late echoes before any server started | 4.8% | 0.1% |
| Late echoes during the load; their attainment | 4.6%; 3.4% | 0.23%; 97.2% |
| Late requests; attainment of all pools | 7.8%; 3.8% | 0.30%; 90.6% |
| Late requests in the 30 s before the rack failure; in the worst 10 s of the repair | 8.7%; 11.4% | 0.3%; 0.6% |

## Real processes on one machine

```sh
PYTHONPATH=tools python3 bench/scale/measure_processes.py build/release/fedpool
```

| Measured before 0.3.0 with 4,000 servers on 32 otherwise idle vCPUs, tmpfs | Target | No pools | 4,000 pools of 64 MiB |
|---|---|---|---|
| `cluster up` of 1,000 servers | 30 s | 1.2 s | |
| Creation of the pools | 60 s | | 21 s |
| Proportional memory of an idle server | 5 MiB | 2.2 MiB | 2.4 MiB |
| Its share of a core | 0.2% | 0.03% | 0.12% |
| Its sent traffic, with headers | 5 KB/s | 1.1 KB/s | 3.0 KB/s |
| `cluster status` | 1 s | | 0.21 s |
| `server list`, `pool list` | 3 s | | 0.10 s, 0.27 s |

With version 0.3.0, **`make bench-scale` fails its redundancy gate**: 1,896 s against 1,837 s in one run, with a copy time of 2.9
times the bound. It meets its other targets.

## Simulation

`make bench-scale` runs the production gossip, consensus, directory, market and pool manager of every server, on all
cores; the result depends only on the seed. It fails on a missed target. `SCALE_FLAGS` passes options, and `make test` runs
fleets of 120 and 750 servers. The default run of 18,000 servers took 365 s and 22 GiB on 32 vCPUs, and passed (at bfc5354,
whose idle phase was 63 simulated seconds shorter).

The model has five server generations of 1 to 3.1 TB, and log-normal pools of up to 40 TB with three copies, 9 PB in all
at full size. It is 80% sold in capacity and IOPS, and every shard is full. Messages take 10 ms, and tenant I/O is not
modelled. Repair gets the unsold 20% of each device. Once all grants are held, copying runs 25 times as fast and the time
is scaled back, so repair times are upper bounds with a resolution of 25 s.

### Rack failure

| Simulated, about 45 racks | Target | 1,000 servers | 6,000 | 18,000, before 0.3.0 | The same, `--uniform-racks` |
|---|---|---|---|---|---|
| Data lost with the rack | | 31 TB | 198 TB | 601 TB | 1,055 TB |
| Pools touched | 15% | 33 of 222 | 184 of 1,333 | 590 of 4,000 | 628 |
| Decision to grant, worst | 5 s | 0.56 s | 0.58 s | 0.70 s | 0.81 s |
| Fault to last grant, with the grace period | | 116 s | 151 s | 145 s | 140 s |
| Messages a second until then, mean (busiest server) | | 27 (239) | 32 (444) | 31 (825) | 34 (1,074) |
| Fault to half of the replicas restored | | 12 min | 11 min | 12 min | 19 min |
| Fault to full redundancy | | 19 min | 25 min | 27 min | 38 min |
| Bound, if all devices took equal part at once | | 10.0 min | 10.2 min | 10.2 min | 18.2 min |
| Last grant to full redundancy, over the bound | 1.5 | **1.8** | **2.2** | **2.4** | **1.9** |

With one generation per rack, the failed rack has the largest disks. In every run, no pool was refused, every lost replica
moved once, no grant went unused, no ledger was overcommitted, and untouched pools had no election or move. The busiest
source or destination decides the time to redundancy. The benchmark's limit is looser than the target: 3 times the bound, from the fault.

At 18,000 servers a pool spans 91 servers in 6.6 racks on average, and there are 295,000 copysets. With independent
failures at 2% a year and a mean repair time of 9.5 minutes per server, the chance of losing any shard is 2.8 x 10^-9 a
year. Correlated failures are not included.

### Cost per server

![Messages, bytes and peers of an idle server against the fleet size](scale-costs.png)

| Simulated, mean (busiest server) | 1,000 servers | 3,000 | 6,000 | 18,000 | 50,000 in 125 racks |
|---|---|---|---|---|---|
| Messages a second, 10 to 40 s after the pools are created | 17 (146) | 20 (284) | 19 (290) | 19 (411) | |
| The same after 100 to 130 s | 17 (143) | 20 (281) | 19 (296) | 19 (404) | 19 (1,304) |
| KB/s after 10 to 40 s | 2.3 (16) | 3.5 (22) | 4.4 (23) | 4.8 (74) | |
| The same after 100 to 130 s | 2.2 (15) | 2.3 (20) | 2.4 (21) | 2.8 (29) | 2.9 (87) |
| Peers called after 100 to 130 s | 30 (417) | 38 (830) | 37 (901) | 38 (1,200) | 38 (3,492) |
| Servers of the widest pool | 411 | 818 | 883 | 867 | |

Messages and bytes count both directions, without transport headers. The mean is flat. A manager exchanges a third of a message a
second per server of its pool, so the busiest server follows the widest pool, and how many wide pools share a manager by chance.
**The 50,000 column is from an older build that placed all managers on about 1,000 servers**, which inflates its busiest
server; a [calculation](../scale.md#the-busiest-server) gives 350 to 500 for the present placement. That run took 551 s and
63 GiB without a rack failure. `bench/scale/plot_costs.sh` draws the plot from the later interval.

`cluster status` takes 0.18 s at each size up to 18,000, and 0.64 s with a rack silent. That counts round trips of 20 ms and
timeouts, but no handshakes, bandwidth or CPU time.

### Manager pause, cold start and churn

| Option | Servers | Simulated result |
|---|---|---|
| `--manager-pause`, halfway through drains of 2.1 TB that start one after another | 6,000 | The successor led after 1.7 s. Bytes moved per drained byte: 1.000 (limit 1) |
| The same with `--rack-size 20 --seed 2 --no-rack-failure --idle-delay-seconds 10` | 200 | **1.0008**: the 60 s pause outlasted the grace period of the manager's own replicas, whose repair was then cancelled |
| `--cold-start --host-cores 3`: 133 servers share three cores | 1,000 | Every pool was healthy after 15 s, with no move |
| `--cold-start`, before 0.3.0 | 6,000 | The same after 12 s |
| `--churn-seconds 3600`: 30 events in a full hour | 3,000 | 6 elections. Failures and drains removed 10.5 TB, and 12.6 TB moved, rebalancing included. A failed server was repaired in 8 minutes on average |
| The same with `--churn-speedup 6`, which shortens gaps and copies, before 0.3.0 | 18,000 | 15 elections; 10.3 TB removed and 13.5 TB moved; 16 minutes |

At 18,000 servers the hour has not been run without the speed-up. It would take about six CPU-hours.
