# What the fixes of 0.6.0 cost in speed

Four [throughput jobs](../docs/figures.md) of `bench/compare_peers.py` ran on real processes on an idle 32-core host, alternately at
4814256d (0.5.0) and a later commit, four times each. A run is the mean of two repeats. Cells are the median (range), in kIOPS.

| Job | 0.5.0 | 1f91d92c | Change |
|---|---|---|---|
| `write-1-volume-vhost` | 152 (145-153) | 156 (144-166) | +3% |
| `read-1-volume-vhost` | 179 (159-197) | 185 (176-212) | +3% |
| `write-1-volume` (NBD) | 120 (109-140) | 125 (114-127) | +4% |
| `write-qd1-vhost` | 8.2 (7.5-8.5) | 8.2 (7.6-8.6) | None |

Every difference is within the spread of the runs, which is too wide to confirm the limit of 3% for the
[last-writer record](last-writer.md). Sequential jobs, several writers and log devices were not measured.

An earlier comparison by the same method had found a cost at d20d6661:

| Job | 0.5.0 | d20d6661 | Change |
|---|---|---|---|
| `write-1-volume-vhost` | 171 (167-179) | 157 (146-167) | -8% |
| `read-1-volume-vhost` | 196 | 180 | -8% |
| `write-1-volume` (NBD) | 134 | 128 | -4% |
| `write-qd1-vhost` | 9.1 | 8.5 | -7% |

A profile gave 3.5 points of the first row to the tracking of a guest's writes, whose allocation and scan f8f50481 has removed. The
rest is unexplained. 0.5.0 itself differs by 11% between the two comparisons, while the later commits do not, so the second
comparison does not show that the cost is gone.

## All jobs

All 34 jobs ran at c7dbf420 and 0.5.0 in turn, five times for 2 s each, with 0% to 1% steal. The geometric mean of the medians' ratios is 0.97. Ten jobs lost over 5%, and five gained over 5%.

| Job | 0.5.0 | c7dbf420 | Ratio |
|---|---|---|---|
| `read-4-volumes` | 463 (291-503) | 368 (316-490) | 0.79 |
| `write-4-volumes-vhost` | 210 (148-243) | 167 (149-196) | 0.80 |
| `write-qd1-vhost` | 8.6 (7.3-9.5) | 7.5 (6.7-8.8) | 0.87 |
| `write-20-servers` | 95 (71-107) | 84 (69-95) | 0.88 |
| `write-qemu` | 33 (28-50) | 30 (28-39) | 0.89 |
| `read-1-volume` | 159 (137-187) | 144 (139-214) | 0.90 |
| `read-20-servers-vhost` | 122 (92-152) | 110 (93-159) | 0.90 |
| `write-1m-vhost` | 1.40 (1.23-1.56) | 1.30 (1.29-1.55) | 0.92 |
| `write-1-volume` | 98 (71-103) | 92 (89-144) | 0.94 |
| `zero` | 77 (68-89) | 73 (65-88) | 0.94 |

One build varied by up to 1.8 times between its runs, and each of these medians lies within the range of 0.5.0.
Five of those jobs were therefore repeated in 24 pairs of 1 s, in both orders, on a host without steal. Cells are means.

| Job | 0.5.0 | dffad535 | Change, with its standard error |
|---|---|---|---|
| `read-1-volume` | 192.1 | 188.1 | -2.0% ± 2.2 |
| `read-4-volumes` | 408.6 | 406.4 | -0.6% ± 1.2 |
| `write-1-volume` | 121.5 | 113.8 | -6.2% ± 1.8 |
| `write-4-volumes-vhost` | 182.7 | 172.1 | -5.7% ± 2.1 |
| `write-qd1-vhost` | 8.4 | 8.1 | -4.1% ± 1.7 |

**Reads have lost nothing measurable, but deep queues of writes about 6%, which exceeds the limits of 5% per job and of 3% for the last-writer record.** The cause has not been profiled.
