# Figures from before 0.5.0

These measurements were not repeated for 0.5.0; [docs/figures.md](../docs/figures.md) has those that were. A figure is of 0.4.0 unless it names another version or a commit. Bold figures miss their target.

## SLO attainment

Simulated, at 786c2b7: 0.9979 over the 168 generated scenarios from seed 200000 (fresh 0.9990, full 0.9961, aged 0.9984, both 0.9979). The longest request took 1,130 ms, and rack repairs a median of 1.9 times their bound.

| Attainment at `--write-cost 1` | Fresh | Full | Aged | Full and aged | All |
|---|---|---|---|---|---|
| 73a289d, the 21 such seeds of 6000 to 6095, one run | | **0.930** | | | |
| 0.4.1, seeds 6000 to 6299 | **0.985** | **0.915** | **0.938** | **0.465** | **0.814** |

| Scenario | Attainment | Longest request | Redundant after |
|---|---|---|---|
| `mixed_sizes.json --log-devices` at 786c2b7: full volumes, write bursts and requests of up to 64 KiB, 79% of the nominal IOPS sold. Log devices are emulated with 1% of the size and the same speed. 32 vCPUs, tmpfs, encrypted links, about 6% to 10% steal, three runs. Simulated, it scores 1.0. | **0.21, 0.27, 0.13** | **66, 35, 69 s** | **37 s in one run; not in the others** |
| The same at c3cb756 on another host, with 0% to 4% steal, two runs | **0.960, 0.981** | **286, 230 ms** | Healthy after 23, 27 s |
| The same without log devices, with 3% to 9% steal, one run | **0.41** | **40 s** | **Not healthy** |
| The same with 0.4.0, without log devices, under 1% steal | **0.86, 0.78, 0.49** | **461, 434, 9,263 ms** | |
| `shared_links.json` at a declared 250 Mbit/s, at b1df164, 32 vCPUs, under 0.5% steal, three runs. 0.4.0 scored 0.17. | **0.9896**, 1.0, **0.9879** | 80, 63, 75 ms | **43, 39, 36 s** |
| `capped_machines.json`, 300 servers on 15 machines with 8 vCPUs and 500 Mbit/s tunnels, two runs | **0.83, 0.65** | 102, 263 ms | **45 s, over 50 s** |

```sh
tools/run_on_shaped_network.sh build/release/fedpool tests/scenarios/network/shared_links.json 250   # needs 40 GB of tmpfs
```

| Late requests on the 15 machines | Before the fault | Worst window after it (target: 0.2 points more) |
|---|---|---|
| 40 ms pools | 0%, 0.04% | 0.13%, **1.9%** |
| 10 ms pools | 1.1%, 4.3% | **4.0%, 24%** |

On the median machine, 10 ms pools were late **3.8 and 5.3** times as often as a 3-of-4 UDP echo without a disk; the target is 1.5.

A sparse, encrypted 4 KiB request costs **460 to 600 µs** of CPU time and **5.7** loopback packets (`bench/measure_sparse_traffic.py`,
real, 32 vCPUs, three runs). The targets are 250 µs and 5.

## Admission

On 800 real processes, `mismatched_shapes` (81% sold) admitted every pool and met every window in three runs. The table is
simulated with `build/test/market_benchmark`, on seeds that were not used for tuning.

| Experiment | Target | Result |
|---|---|---|
| `shapes --sold-fraction 0.85`: five shapes of disks and pools, in a random order | No refusal | None in 38 of 40 fleets of 60 servers; **1 and 7 of 50 pools** in the others |
| The same with 800 servers | No refusal | None in two fleets; **2 of 250 pools** in two |
| `packing --servers 1000`: sold at the first refusal, over the bound | 95% | 99.2% to 99.5% in three fleets |

## Large disks

### Four servers with 1.5 TB each

`make bench-size`; `SIZE_FLAGS` takes `--sizes`, `--cases` and `--real-data`. Real processes with synthetic, fully fragmented
indexes and emulated NVMe disks, under 1,300 verified open-loop requests a second. One run on a 32-core EPYC without steal.
The last column has 3.5 GB per server written through NBD, on a shared, overloaded host, before repair was paced.

| Measure | Target | 1.5 TB | Written data |
|---|---|---|---|
| Longest request: gateway restart; takeover | 20 ms | 9.5 ms; 10 ms | 9.6 ms; **31 ms** |
| The same in a rolling restart, which moves nothing | 20 ms | 17 ms | **71 ms** |
| A pause of 4.5 s: missed windows; healthy after | 0; 2 s | 0; 0.13 s | **1**; 0.21 s |
| Return after the writes of 10 minutes: missed windows | 0 | 0 | |
| CPU time per missed write | 50 µs | **61 µs** (shared host) | 42 µs |
| Longest request of other pools in a trim or deletion | 10 ms | 8.5 ms | **16 ms** |
| Restart with a short journal | 5 s | 0.63 s | 0.06 s |
| Memory | 7.1 GiB | 4.1 GiB | 33 MiB |
| With `--memory-limit 1GiB`: memory; p99 | 1 GiB | 838 MiB; 3.3 ms | |
| Scrub pass, extrapolated | 7 days | 6.0 days | |
| Longest event loop step, in CPU time | 1 ms | **11 ms** | **5 ms** |
| Repair on 30,000-IOPS disks: sequential; fragmented | Ratio 1.5 | 817 MB/s; **320 MB/s** | |

While three other clusters ran on the host, one sequential repair on NVMe disks slowed to **18 MB/s**.

### One store with 1.5 TB

`build/test/store_benchmark large /dev/shm/store --idle-s 120`, and with `--memory-mib 1024 --write-count 7000000 --idle-s 60`.
A real process with a synthetic index of one extent per block, and a device emulated at 200,000 IOPS and 100 µs. One run each,
on a shared 32-core host at a load average of 60 to 100. Requests are uniform, half of them writes, 5,000 a second, open loop.

| Measure | Target | Default memory | 1 GiB |
|---|---|---|---|
| Restart after millions of random writes | 5 s | 3.5 s | 2.1 s |
| Peak memory | The limit | 4.6 GiB | 818 MiB |
| p99; device units per request | | 1.3 ms; 1.05 | 3.4 ms; 2.4 |
| p99 directly after a start | | 5.4 ms | 2.9 ms |
| p99 while 60 GB are reclaimed | 10 ms | 4.7 ms | **12.6 ms** |
| Longest event loop step | 1 ms | 0.6 ms | **1.4 ms** |
| The same during reclamation | 1 ms | **1.2 ms** | **6.8 ms** |
| The same with 64 writes always in flight | 1 ms | **4.2 ms** | **18 ms** |

A killed server with 6 GiB of real data on the host's disk serves a read after 0.2 to 0.6 s
(`PYTHONPATH=tools /usr/bin/python3 bench/store/measure_restart.py build/test/fedpool --data-gib 6`).

## Wide pools and shared gateways

`make bench-size`, on real processes on an otherwise idle 32-core EPYC host, one run. The pool has 40 TB in 1,356 shards
on 120 servers.

| Case | Target | Result |
|---|---|---|
| Manager CPU time for the first and the 1,000th volume | Equal | 9.4 ms, 8.9 ms |
| The manager's peak memory (shared host, four runs) | 64 MiB | 47, 48, 63.8 and **64.5** MiB |
| 2,000 attachments through one gateway, and through 50 | 5 s | 0.4 s, 0.5 s |
| An attached volume's longest request meanwhile (one gateway: shared host) | No missed window | **52 ms, one missed window**; 17 ms |
| The longest of a gateway's first requests to all shards (shared host) | 20 ms | **47 ms** |
| The longest request while the manager's rack is silent | 100 ms | 62 ms |
| A bystander's p99 beside 64 connections of 32 MiB writes, and of reads | 10 ms | **67 ms, 39 ms** |
| The same through another gateway | 10 ms | 8 ms, **24 ms** |
| That gateway's peak memory | 1 GiB | 349 MiB |
| A 4 MiB read beside three clients that read no replies | 100 ms | 6 ms |

In traces on a shared host, nearly all late requests of the bystanders were in the first second of the large requests,
and a step of the gateway's event loop took up to **11 ms** of CPU time, against a target of 1 ms.

The manager of 1,358 shards on 120 servers, the shape of a 40 TB pool (`build/test/fedpool_wide_pool`). The fleet is
simulated and the processor time is real: three runs on a shared, overloaded 32-core Xeon. The target for a step is 1 ms.

| Phase | Processor time | Longest step | Steps above 1 ms |
|---|---|---|---|
| Idle for 30 s | 38 to 41 ms | 0.5 ms | 0 |
| 10 volume creations | 33 to 35 ms | 0.7 ms | 0 |
| 10 status requests | 165 to 166 ms | 0.9 ms | 0 |
| A member restarts | 39 to 40 ms | **6.4 ms** | 1 to 2 |
| A member drains | 117 to 124 ms | **10 ms** | 10 to 14 |
| One of six racks is replaced | 1.4 s | **15 ms** | 158 to 174 of 20,842 |

The long steps are mostly log compactions and commits.

## Fleet size

The next table is simulated in one run, 80% sold and without tenant I/O; 133 servers share three cores.

```sh
make bench-scale SCALE_FLAGS="--servers 1000 --rack-size 22 --host-cores 3 --cold-start"
```

| 1,000 servers | Target | Result |
|---|---|---|
| Idle messages a second, mean (busiest server) | | 18 (201) |
| Rack failure: decision to grant, worst | 5 s | 0.55 s |
| Elections or moves in untouched pools | 0 | 0 |
| Last grant to full redundancy, over the bound | 1.5 | **1.9**; **1.7** without the limit on cores |
| `cluster status` with a silent rack | 1 s | 0.64 s |
| Cold start until every pool is healthy | 60 s | 27 s |

For 30 s, all servers lack processor time or link capacity under verified load:

| Overload | Target | Result |
|---|---|---|
| Simulated, 18 servers, queues of 50 ms to 3 s, 64 runs of `cluster_test --gtest_filter='*Overload*'` | No move; writes on time 10 s later | Met in all |
| 30 real processes on a shared 32-core host, each running 1 ms per 0.3, 1 or 3 s: `bench/scale/measure_overload.py` | The same | No move. At most 2.9% late in the next 10 s, then under 0.1% |
| Failed requests in one later run each, at 1 ms per 1 s and per 3 s | 0 | 0 and **1,135** |

## Fault tests

| Check | Amount | Violations |
|---|---|---|
| Real processes: 68 histories with 476 faults, 27 of them at c3cb756, including snapshots, log devices and exclusive volumes | 8.6 million operations | No lost write or wrong read. **Two runs lacked a voting standby, and one `snapshot create` failed.** One overcommit report is probably a race in the test; three runs had errors in their setup. |
| Simulated, `--focus snapshots`, over several builds | 17,000 seeds, 600 of them at 406c428 | No changed or inconsistent snapshot. **About 1 in 1,000 loses blocks, and 1 in 3,500 is unreadable with a majority,** both with injected corruption. After an injected corruption, the checker no longer requires snapshot reads to succeed during faults. |
| Simulated, from seed 810200000, at 6253bb2 | 20,000 seeds | **1 pool with too few voters (810207277),** and 4 failures that are since fixed |
| Simulated, from seed 70000000, at dc537bc | 20,000 seeds | 1 discarded copy, 1 request of 12 s and 1 late write, all since fixed |
| Real processes: 159 runs with 758 faults, 32 of them at dc537bc | 13.8 million operations | No lost write or wrong read. One history whose recorder had hung is linearizable only with two inferred writes. **A repair on sold-out disks exceeded its 120 s in 6 of 7 runs.** |
| Simulated, `--focus restored_hosts`, at d0b82c9 | 2,500 seeds | None |
| Simulated, `--focus full_disks`, at 3a57cc8 | 3,000 seeds | **2 shards that never converge** |
| Real processes: 174 recorded histories with 509 faults, on seven builds up to 150a2c0 | 9 million operations | No lost write or wrong read by the product. One run whose recorder had crashed was not linearizable, and passed with the recorder repaired. |
| 0.4.1, simulated, from seed 720000000, at 00f993f | 60,000 seeds | **5 reads that are not linearizable, 5 shards unreadable with a majority, 2 that never converge, and 9 wrong or missing reports** |
| 0.4.1, simulated, 12 of the focuses from seed 730000000, at 00f993f | 24,000 seeds | **2 shards unreadable with a majority, and 1 group without a leader** |
| 0.4.1, real processes: 14 recorded histories with 1,235 faults and one to five copies, at 76353f5 | 20 million block operations | No lost write or wrong read. **One run missed its limit of 120 s for the recovery.** |
| 0.4.1, real processes: 6 recorded histories with slow links and failed writes, at 23560d9 | 900,000 operations | No lost write or wrong read |
| 0.4.0: real power loss of one server, a rack and all 12, at once and staggered, with one rack never returning | 180,158 NBD requests | None, and no `EIO` |
| 0.4.0, real processes: 30 faults of `tests/history` on each of five fleets | 2,525,502 NBD requests | None, and no `EIO`. 1,728 requests ended with a closed connection. |
