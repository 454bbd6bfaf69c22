# The store's background work

Figures are **simulated** with `store_benchmark units`, as units per write / per read, one run each. The default is 512 MiB,
900 IOPS, 70% writes, mixed 4/8/16 KiB, Zipf 0.9, through the shaper with a 10 ms target. *Scan* is the cost of reading
everything in order, relative to contiguous data. [store-layout](store-layout.md) has the layouts; docs/internals/formats.md has
the current figures.

## Problem

With 80% of the IOPS sold, each extra unit takes from the 20% that absorbs bursts and does repair. Write-backs and
checkpoints bypassed the shaper, mixed reads cost 1.4 below 70% full, and a fragmented disk never recovered.

## Why the layout stayed (estimates)

We looked again for 1.15 per single uniform write at 85% full, and found nothing.

| Option | Why not |
|---|---|
| A header with each write, and a checkpointed index | Needs two adjacent free blocks, as the inline tail does. Overwrites supply 0.29 such pairs each, hence 1.71. |
| A cleaning log that moves live blocks in the unused half of each 16 KiB request | Reading the segments alone costs 1.0 per reclaimed block; 2.3 in all |
| A header sector between each two blocks | 1.0, but 6% of the capacity, which a fleet sold to 85% needs for repair, and mixed reads stay at 1.4 |

Reads of 1.0 at any offset need every overwritten block back beside its neighbours, or in memory. For uniform writes that
is one request in addition to the durable one, so both targets cannot hold for mixed sizes. We therefore moved the extra
request into idle time.

## Pacing

A device wrapper that waits for permits was the first idea, and would deadlock: a commit that waits for cache or journal
space holds a tenant's permit. So write-back takes the permit first and chooses its blocks afterwards, a full cache needs
no permit, and a checkpoint waits 100 ms at most.

| At 95% full and 750 requests/s | Cost | Write p99 |
|---|---|---|
| Cache 1/3 of the free runs, 1/4 of it headroom | 1.42 / 0.68 | 22 ms |
| 1/2, and 1/4 | 1.42 / 0.66 | 11 ms |
| 1/2, and 1/2 | 1.42 / 0.66 | 9 ms |
| 5/8, and 1/2 | 1.42 / 0.66 | 4 ms |
| With clean entries (below): 5/8 or 5/11, and 1/3. We chose 1/2, which is better during backfill. | 1.43-1.44 / 0.56 | 2 ms |

Reading this code also showed that relocation records reserved no journal space, so they could overrun a full ring. We
saw no test fail from it; they now reserve it.

## Cache

| Change | Result |
|---|---|
| Cache without write-back at 50% full, 1/64 of the device | Reads 1.38 to 0.81 |
| 1/16 of the device | Reads 0.61 at 50% full; at 85%, 1.16 / 0.62 to 1.12 / 0.53 (2,000 IOPS) |
| Keep written-back blocks as clean entries | Reads 0.65 to 0.54 at 95% full |
| Evict by write frequency (commit 6462f86) | Writes 1.42 to 1.47 depending on the settings, against 1.42 without. Removed. |
| Write-back from 55% full, not 70% | At 66% and 800/s: 1.00 / 0.65, p99 11 ms, scan 3.2, to 1.21 / 0.47, 1.8 ms, 1.0 |
| Below 70%, only in idle time | Uniform at 62% and 650/s: p99 48 to 16 ms; Zipf unchanged |
| Write-back for 4 KiB-only traffic at 720/s | Zipf: 0.95 / 1.00 and 5.6 ms to 1.12 / 0.43 and 1.8 ms. Uniform: 17 to 86 ms. Not adopted. |

We expected 0.1 from frequencies. They probably gain nothing because the blocks of one write get different frequencies
and are then written back separately.

## Backfill on a nearly full disk

In real runs, disks that backfill took above 95% stayed saturated. New data consumed the long free runs and left only the
gaps between cached overwrites. 384 MiB, 1,400 IOPS, 1,000 requests/s, filled from 85%; units per write afterwards:

| Variant | To 95.5% | To 96.5% |
|---|---|---|
| Before | 1.56 | Queue overflow |
| Commits wait at 9/8 of the cache limit, not 512 blocks above it | 1.52 | 1.78, p99 283 ms |
| That, and new data takes the lowest run of 9 blocks instead of the longest | 1.52 | 1.84 |
| That wait, and new data first fills nearly full groups once runs are scarce | 1.38 | 1.51, p99 2 ms |
| All three, with runs of 5 blocks | 1.34 | 1.45 |

New data also got inline tails, which takes a lone 16 KiB piece from 2 units to 1.25.

## Defragmentation

A move is a cache entry with a new home, so it adds no record type and no new crash case. Windows of 16 blocks move to
free runs; free runs come from evacuating a zone that allocation avoids meanwhile. Scanning the index finds a zone's
blocks, so there is no reverse map.

An idle device converged at once: scan 4.0 to 1.0 for 1.9, 2.5 and 3.0 units per block at 50%, 85% and 95% full. Under
load the first version failed in three ways:

| Symptom | Cause | Fix |
|---|---|---|
| No run of 16 blocks, though most free space was adjacent | Cached overwrites divided the runs | An eighth of the cache during a pass |
| Scan still 3.2 after 1,700 s | Evacuation scattered windows that were already sorted | Evacuate only fragmented windows: 1.4 |
| p99 of 100 ms at 650 requests/s | The withheld zone took half of the free space | Pause above 0.5 written blocks per declared IOPS |

It does not run under traffic that would fragment the result again: we estimate 16 units per write for that.
