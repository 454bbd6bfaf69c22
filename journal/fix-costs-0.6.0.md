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
