# The store on a host file system

Figures are **measured** on one virtual disk (ext4 without a journal, write cache, no FUA) on a host that other work
loaded heavily. They are single runs unless stated, so only large ratios mean anything.

## Many servers on one disk

`rack_failure` needs about 36,000 durable writes a second from 96 files. With 96 fio jobs and 12 KiB writes:

| File | Writes a second |
|---|---|
| Sparse, durable | 10,100 |
| Written, durable | 13,500 to 20,200 |
| Written, not durable | 50,900 |

Even on a written file, the disk's counters showed about 2.5 requests per write: the data, the flush, and probably the
inode with its new modification time. Separate inode blocks and blocking calls instead of io_uring changed little.

In a simulated young store, 77% of the writes touched new blocks at first, and 42% after 90 s. Reusing blocks more eagerly
cannot avoid most of that, because first overwrites free only isolated blocks. So the file device zeroes 512 KiB ahead of
small writes. Also, small commits in flight are limited to the declared IOPS times latency, so that a late disk gets
fewer, larger commits. In simulation that limit changed neither cost nor p99 through the shaper.

| `rack_failure` for 20 s without events | Median write p99 of the 10 ms pools | Attainment |
|---|---|---|
| Neither | 2,697 ms | 0 |
| Commit limit | 468 ms | 0 |
| Both | 89 ms | 0 |

The last run also had more idle CPU, 20% against 7-16%. The disk was saturated at 30,000 to 36,000 requests a second in
all three, so the scenario still needs tmpfs or a faster disk. Flushing through another, clean file would avoid the inode
write, but no specification makes that durable, so we did not try it.

`steady` (12 servers) scored 0.67 on the disk, 0 there before both changes, and 0.83 on tmpfs, at a load average above
170. Confined to two shared cores it scored 0. These runs mostly measure the host; a quiet one is still to be measured.

## Large writes

A 1 MiB write made 2.3 durable requests, and only eight commits may be in flight. With up to 4 MiB per commit, three
alternating runs went from 721, 844 and 694 writes a second to 1,401, 1,176 and 1,400. The bare device varied from 1,196
to 2,402.

## Redundancy for the journal and checkpoints

| Option | Decision |
|---|---|
| Double the journal region | No: 0.25% to 0.36% of the capacity, which repair needs in a fleet sold to 85% |
| Running parity of the ring | No: one more request per page |
| Two copies of a page in one request, where half the ring still holds the largest commit | Chosen. A fully fragmented 85% full disk checkpoints about 1.7 times as often (estimate). |
| Parity in the unused end of a checkpoint region | Chosen; needs no format change |

A torn write can leave one copy of a page from an earlier run, and keys are checked only for the latest run. Recovery
therefore makes the copies equal before it changes the key.

## Index lookups

Interpolation search in a leaf loads one or two cache lines instead of sixteen. At 20 GiB an overwrite took 7.6 µs with it
(under the profiler) and 7.5 µs without, side by side: no demonstrated gain. The chain of dependent misses is as long as before.
