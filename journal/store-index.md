# An index that need not be loaded

Figures are **measured** on real processes unless marked, on a shared 32-core host at a load average of 60 to 100, one run
each. Large stores are synthetic: one extent per block, on sparse files in tmpfs.

## Problem

Format 3 kept every extent in memory and in each checkpoint, and found the free blocks by visiting all of them. With only
300 GB, a server restarted in 11.5 s and took 1.5 GiB, and trimming 31 GB stalled another pool for 640 ms. An independent
check reported about 200 s and 7.1 GiB at 1.5 TB.

## Designs

1.5 TB is 366 million extents, or 4.7 GB of pages. Under uniform writes nearly every write changes a different page. Only the
last row was built; the others are estimates.

| Design | Result |
|---|---|
| A B-tree whose checkpoint writes the dirty pages | Replay reads one page per record. A journal short enough for 5 s makes each write cost about one page write. |
| An LSM tree with blind writes | Replay is fast, but freed blocks, usage and digests are unknown until every touched page has been read. |
| Fixed pages of 1,024 blocks | No splits, but a sparse volume needs a page per extent, and a long trim a change in each. |
| Pages, a buffer of recent changes per page, and records that name what they replace | Replay needs no page. A record grows by about 11 bytes, and a write by 0.01 units (simulated, 512 MiB). |

| Decision | Reason |
|---|---|
| A flush is a journal record | Replay then has the same leaves as the running store, and an old page is freed like a data block. |
| The checkpoint is a copy-on-write snapshot | Subtracting a digest is not idempotent, so the old fuzzy checkpoint would have needed a position per leaf. |
| A highest version per leaf and branch, instead of a separate set above the watermark | It answers "what changed since v" for any v: 65 to 72 µs per 30 GB object with 20 changes. |
| Three blocks and their XOR per page | A miss is one I/O unit, and any one block may be lost, as in the old checkpoint. |
| Pages inside the old checkpoint regions | No data block moves in the conversion. |
| No listing in device order | With 50 shards interleaved, sorting one shard's blocks by address would save about 6% of its reads (estimate). |

## Results at 1.5 TB

`store_benchmark large`, with a device emulated at 200,000 IOPS and 100 µs.

| Change, each added to the last | Restart after 9 to 12 million random writes |
|---|---|
| First version, default memory | 5.5 s |
| Prefetch a journal page's leaves level by level; measured with 1 GiB, so not comparable by itself | 3.5 s: checkpoint 0.6, replay 2.3, free space 0.5 |
| Checkpoint at 1/12 of its size instead of 1/6; bitmaps instead of B-trees for the free groups | 3.5 s by default; 2.1 s with 1 GiB, after 7 million |

The time also depends on where in its checkpoint cycle the store stops, which these runs did not control. With an empty
journal it is 0.4 to 0.6 s.

| Step of the event loop | Before | After |
|---|---|---|
| Trim of 30 GB: 256 leaves per record and two records in flight, instead of 1,024 and no limit | 1.9 ms | 0.6 ms |
| Reclamation: 320 runs freed per step, and the bitmaps above | 1.5 to 2.5 ms for each leaf | 1 to 173 steps above 1 ms in 10 s |

**Missed:** with 64 writes always in flight, steps reach 4 ms, and once 18 ms with 1 GiB. They are batches of requests, each with
its misses of the CPU cache or its page read.

## Costs

`store_benchmark resources --data-gib 4`, three alternating runs, µs:

| | Format 3 | Format 4 |
|---|---|---|
| First write, 32 at a time | 3.0-3.3 | 4.8-5.2 |
| Overwrite, 32 at a time | 4.4-6.1 | 5.7-6.3; 7.0-7.8 while a small index was also checkpointed at 1/12 |
| Overwrite, one at a time | 12.7-16.3 | 13.4-14.2 |
| Read | 1.7-2.3 | 1.4-1.7 |
| Bytes of memory per block | 23.6 | 17.0 |

## Wrong guesses

- We expected the new pages to fit beside any old checkpoint. A full disk with 250 epochs and its checkpoint in the second
  region did not. The conversion now first moves that checkpoint to the first region.
- The first conversion of 1.5 TB took 10.6 GiB, more than the old index. Packing the extents into pages during the load
  brought that to 4.8 GiB, and the time from 252 to 235 s.
- In 2 of 1,000 crash test seeds with pages, the index filled up halfway through a long write of zeros. That can happen when the
  write fills gaps between higher versions. It is reported as `kAborted`, because callers take `kResourceExhausted` to mean
  that nothing changed, and the model now requires a prefix of the write.

## Pages that stay unreadable

Six simulated seeds (93200673, 91502713, 91702192, 92402457, 92502713, 92902179) ended with an unconverged shard. Void
versions were the wrong guess. A failed page read counted as a temporary outage of the device forever, so the server stayed
up and could list no versions. Page reads now share the 60 s timeout of data reads, and then the server stops. With that
change alone all six converge. Stopping at the first error was rejected, because a short outage would cost a restart.
