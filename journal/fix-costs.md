# What the fixes of 0.4.1 cost in speed

The [throughput jobs](../docs/figures.md) ran on real processes on an idle 32-core host, alternately at 7da1307 (0.4.0) and
b216a91, five times each. Cells are the median (range).

| Job | 0.4.0 | With the fixes | Change |
|---|---|---|---|
| Random 4 KiB writes, kIOPS | 172 (153-194) | 157 (153-163) | -8% |
| Random 4 KiB reads, kIOPS | 294 (260-308) | 283 (259-290) | -4% |
| 4 KiB writes at depth 1, mean µs | 123 (117-124) | 122 (121-128) | None |
| Sequential writes, MiB/s | 2,319 (1,956-2,447) | 1,770 (1,393-2,077) | -24% |
| Sequential reads, MiB/s | 4,622 (4,201-4,891) | 3,990 (3,606-4,499) | -14% |

An earlier comparison at 627a085, with three runs of 3 s, gave -7% for random and -12% for sequential writes, and faster reads.
So the cost to writes repeats, and that to reads does not.

The fixes were not timed separately. Those on the I/O path are the [keyed checksums](bugs/corruption/stale-block-after-crash.md), the
[check that a connection is open](bugs/closed_connections/closed-connection-overtakes-open-one.md), and the
[copy of small payloads](bugs/overload/queued-writes-exceed-memory-limit.md). Single runs on an overloaded host suggest larger costs in two
cases that these jobs lack: 20% to 35% for writes on four connections to one volume, and a quarter of the former rate for
[small trims of written data](bugs/overload/trim-of-unwritten-range.md).

## With the undo log

The same comparison at 9d3a593, which [retains overwritten versions](bugs/failed_writes/failed-write-hides-block.md):

| Job | 0.4.0 | With the fixes | Change |
|---|---|---|---|
| Random 4 KiB writes, kIOPS | 169 (162-181) | 151 (135-182) | -11% |
| Random 4 KiB reads, kIOPS | 281 (274-310) | 268 (263-315) | -5% |
| 4 KiB writes at depth 1, mean µs | 122 (114-125) | 137 (116-144) | +12% |
| Sequential writes, MiB/s | 2,008 (1,859-2,164) | 1,738 (1,457-2,121) | -13% |
| Sequential reads, MiB/s | 4,212 (3,576-4,554) | 3,898 (3,539-3,935) | -7% |

All ranges overlap. The jobs use three copies, so they lack the [second write of a sole replica](bugs/corruption/damaged-last-commit-rolls-back.md).

Three more runs each at c4b7725 gave -9% for random writes, +1% for random reads, -2% in IOPS at depth 1, -5% for sequential writes
and -14% for sequential reads.

## With the handling of overloads

Three runs each at a8b9d14 had a contended host, on which both versions reached a fifth of the random rates above. The medians changed by -16% for
random writes, +3% for random reads, +11% in IOPS at depth 1, +7% for sequential writes and +25% for sequential reads. All ranges
overlap, so this does not show what [those fixes](bugs/overload/slow-link-amplifies-writes.md) cost.

## With all fixes

Three runs each at 00f993f:

| Job | 0.4.0 | With the fixes | Change |
|---|---|---|---|
| Random 4 KiB writes, kIOPS | 154 (144-162) | 122 (113-124) | -21% |
| Random 4 KiB reads, kIOPS | 228 (223-272) | 214 (191-230) | -6% |
| 4 KiB writes at depth 1, IOPS | 6,624 (6,484-7,420) | 6,424 (6,406-6,616) | -3% |
| Sequential writes, MiB/s | 1,576 (1,535-1,673) | 1,405 (1,235-1,706) | -11% |
| Sequential reads, MiB/s | 3,598 (3,448-3,732) | 3,138 (2,944-3,429) | -13% |
