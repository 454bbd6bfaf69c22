# The baseline

The tag `baseline` is commit cce9ae3, the first that passed the steady scenario. Later versions are measured against it.
All figures are measured on real processes, on an otherwise idle virtual machine with 32 vCPUs.

## Scenario

`steady.json` on disk passed 3 of 3 runs with attainment 1.0. The longest requests took 6.9, 8.7 and 18.0 ms.

The earlier commit 5903fd3 failed 5 of 6 runs. It counted the burst of the prefill as a missed p99. Two of those runs also
lost 42 s and 132 s of CPU time to the hypervisor, and had attainment 0.5 and 0.

## fio

The method is that of `journal/figures-0.3.0/benchmarks.md`: median (minimum-maximum) of three 3 s runs, interleaved with d49b316.

| Job | Baseline, tmpfs | d49b316, tmpfs | Baseline, disk | d49b316, disk |
|---|---|---|---|---|
| Write QD1, mean and p99 µs | 301, 897 | 400, 922 | 640, 1,483 | 772, 1,827 |
| Read QD1, mean and p99 µs | 261, 864 | 241, 823 | 363, 1,044 | 353, 1,012 |
| Write, kIOPS | 159 (148-171) | 163 (137-178) | 55 (17-63) | 57 (55-59) |
| - p99 ms; IOPS per core | 1.9; 14,700 | 1.6; 14,400 | 5.0; 8,600 | 5.1; 8,400 |
| Read, kIOPS | 231 (211-249) | 228 (195-241) | 110 (109-118) | 113 (104-113) |
| - p99 ms; IOPS per core | 1.6; 20,400 | 1.6; 20,200 | 2.3; 12,600 | 2.4; 12,600 |
| Mix, kIOPS | 191 (177-211) | 190 (184-211) | 67 (62-68) | 70 (67-72) |
| - p99 ms; IOPS per core | 2.0; 16,600 | 2.0; 16,600 | 22.9; 8,300 | 19.5; 8,400 |
| Sequential write, MiB/s | 2,164 (1,977-2,188) | 1,874 (1,756-2,125) | 194 (178-285) | 531 (499-582) |
| Sequential read, MiB/s | 3,993 (3,898-4,165) | 4,881 (4,135-5,010) | 852 (800-1,140) | 1,339 (1,300-1,664) |

The baseline already has the gateway threads and the memory cache, which landed a few minutes before it.
`data-path-speed.md` gives their gains, and discusses the slower QD1 write of d49b316.

## `steady.json` under CPU steal

Measured on disk. Commit de07bc8 passed its one run (attainment 1.0, 5 s of steal). Commit df2a79e then failed its first
(0.0, 97 s), so it ran alternately with the baseline:

| Attainment (steal, summed over 32 vCPUs) | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `baseline` | 1.0 (6 s) | 0.0 (180 s) | 0.25 (70 s) |
| df2a79e | 0.33 (85 s) | 0.67 (71 s) | 0.67 (41 s) |

Both fail under steal, and no safety gate failed. df2a79e had no run with low steal, so it has no pass of its own.
