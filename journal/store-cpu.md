# The store's CPU time, large transfers and restart

All figures are **measured**, as the median (range) of three alternating runs.

## Small requests

With six servers on tmpfs under fio, the store's functions took 22-28% of the servers' CPU for 4 KiB writes, and 11-16%
for reads. Most of that is cache misses in the index; classifying free runs and encoding checkpoints took 5% each.

`store_benchmark resources --data-gib 8` on an idle host; each row adds to the last:

| Change | Overwrite at depth 32, µs | Read, µs | Restart, s |
|---|---|---|---|
| Before | 3.42 (3.07-3.68) | 1.02 (1.00-1.23) | 0.37 (0.33-0.40) |
| Classify a group's free runs with word operations | 3.15 (2.69-3.40) | 1.01 (0.95-1.14) | 0.38 (0.34-0.40) |
| Prefetch the index entries of a commit or journal page | 2.81 (2.54-3.09) | 1.02 (0.93-1.27) | 0.39 (0.31-0.44) |
| Prefetch checksums (with the buffer changes below) | 2.82 (2.63-2.90) | 0.90 (0.90-1.07) | 0.26 (0.25-0.30) |

The steps' ranges overlap; only the totals for writes and restart are clear. On real servers on a loaded host, the store's
share fell from 22.0% (21.9-22.1) to 18.7% (18.0-19.6) for writes, and from 15.7% (13.6-15.9) to 13.9% (13.4-14.2) for
reads. The change in the servers' whole CPU time was within the noise.

## 1 MiB requests

For sequential writes the store makes one copy, which aligns and joins the data: 6-8% of the servers' CPU. For reads it
verifies checksums: 4-8%, or 70 µs per MiB. On disk another 18% went to zeroing new pages, because join buffers of many
sizes overflowed the memory cache.

| Change | Result for six servers on one disk, loaded host |
|---|---|
| Join buffers in powers of two | 764 (670-909) to 1,003 (854-1,081) MiB/s; 4.2 (3.1-4.5) to 3.3 (2.9-3.3) ms of server CPU per MiB |
| No copy of aligned buffers from 256 KiB (commit be9b123) | Removed unmeasured: the profile shows that tenant data arrives unaligned |

One store seemed to match the bare device for 1 MiB writes while the benchmark wrote zeros to the latter. With the same
random data the bare device is faster, and the store reaches 62% of it, and 67% for reads. Our untested explanation is that
one thread copies or verifies all 16 requests before it submits any.

## Write p99 at depth 1

The store adds about 26 µs to the bare device's 275 µs, of 1,400 µs for the whole system. One commit in 90 also writes a
full journal page, which is just enough to set the p99. We left that: a deferred page would delay the next write instead.

## Restart

The earlier 2.7 to 4.2 s for 20 GiB came from an overloaded host. Before these changes the store opened such a file in
1.5 s (1.45-1.75) at a load average of about 60. Afterwards a whole server answered a read in 1.1 s (1.1-1.6), at 35.

## Allocations and inline probes

**Measured** once, with `perf` on one of three servers under fio at depth 128, on a loaded host. A 4 KiB write took 14 µs of user time and 4 µs in the kernel.

| Share of the server's samples | Writes | Reads |
|---|---|---|
| Functions of the store | 39% | 22% |
| `malloc` and `free`, for all modules | 6% | 0.6% |
| Coroutines of index lookups, for probes and reads | 0.8% | 2.4% |

No function of the store has over 4%, and the largest are those that first touch a leaf, a page or the bitmap. So index updates without `malloc` could gain
5% at most, and a synchronous lookup 2%, against an earlier estimate of two times. Neither was built.

## Sparse traffic and full disks

Figures are **measured** on a shared machine unless marked. Its speed varied by a factor of 1.8 with its other load, so only simultaneous pairs compare.

**Device operations are at their limit in `thousand_servers`.** Simulated at a tenth of its size, a write to a replica makes 1.03 requests: 0.99 for the data with
its tail, 0.02 for journal pages and 0.01 for tail slots and checkpoints. The cache serves 60% of the reads. That is 2.1 operations per request, of which 1.8 are
the three copies. The scrub was the only large addition.

**The store's 18% of a server is flat.** No function has more than 0.5%. Each server runs for about 50 µs at a time, so nearly every line of code and data that a
commit touches is a cache miss. With full disks the store takes 32%, and write-backs also cause two thirds of the device operations and their wake-ups.

| Change | Before | After |
|---|---|---|
| A busy server scrubs at the planned rate, or one read in 5 s | 10 reads a second; 6% of a server | 0.2 reads a second (simulated) |
| The cache looks up a cell, not each of its blocks; full disks | Lookups 4.4% of a server | 1.6%, and 1.3% more in the callers that now take the misses |
| The confirmation timer restarts when half of its delay has passed | 0.07 wake-ups per write (simulated) | None while writes are at most 125 ms apart |
| A hash lookup to edit an object; the highest flush rank is remembered; a reservation is checked every 16 commits; the first branch and slots of an object are inline | 2.0% of a server | 0.8% |
| The last three together: server CPU time in two simultaneous pairs | | Sparse: -1.1% and +0.5%. Full disks: -5.2% and -0.2%. |

We had expected 3% and 8%. A removed miss often only moves to the next function that reads the same line.

| Also considered | Why not |
|---|---|
| No cache of small overwrites on an idle device | It costs 1.4% of a server, and saves 0.25 device reads and their wake-ups per request. |
| Encoding the tail directly in the joined buffer | At most 0.3% |
| Fewer release records (0.77 per write) | Each shard is written too rarely for its next write to carry the watermark. They cost about 1%. |
