# Replication on 1.5 TB disks

## Problem

On a full, fragmented disk, fences, catch-up and scrub cost what was stored and not what had changed.
[store-index.md](store-index.md) covers the store's part. `make bench-size` measures the whole on real processes: four
servers with synthetic indexes on a tmpfs, emulated devices, and verified open-loop loads. *Shared* figures are from a
32-core host at a load average of 50 to 100, and *quiet* ones from an otherwise idle 32-core EPYC. Each is one run.

## Catch-up

Each replica walked the digests down to every region in which a source differed, and listed 1,024 extents there, twice.
The replicas that lacked nothing did so too, since they differed from the one that was behind.

A standby holds just the missed writes, so its list is short. A replica now copies what any source can list, compares
again, and leaves a range once the merged sources would suffice if the others were unreachable. That needs no protocol
change. A listing by version range was the alternative, but a member does not know its first missed version: new writes
advance its watermark before the synchronization starts.

| CPU time of all servers per missed write | 150 GB | 1.5 TB |
|---|---|---|
| 0.3.0 | 390 µs, shared | |
| This change and the paged index | 31 µs, shared | |
| Comparisons spread over loop steps | 40 µs shared, 36 µs quiet | No valid figure |
| The repair pacer, and the step budget below | | 120 and 137 µs, shared |
| The pacer starts small transfers together | 71 µs, shared | 61 µs, shared |

The target is 50 µs. The profile at 120 µs was mostly wake-ups, one for each paced 4 KiB fetch.
The pacer starts at 2 MiB/s, so its bursts are small. One request for many scattered blocks is the next
thing to try.

A quiet run gave 146 µs, and over 100 s at the smaller sizes. It had paused one server twice within 15 s. Repeating that at
15 GB showed that the manager then evacuates the server as late. The case now pauses another server, which isolates the
measurement and does not fix that.

## Loop steps

All shards of a server change their config together. Their comparisons made one step of 11 ms, and the return from a
ten-minute outage ran in steps of 5 ms, in which both tenants missed their window. Synchronization now passes a queue that
admits an estimated 250 µs per step. No window was missed in three later runs; the pacer arrived at the same time, and the
two were not measured apart. The longest step of a whole run is still 11 ms at 1.5 TB.

The meter reads the thread's CPU clock at most every 200 µs. Elapsed time alone showed only the host's load.

## Fences

The index finds the versions above the watermark by its summaries. A seal has an upper bound too, which the summaries
cannot use, so listing it visits every page written since. A member therefore lists a seal when it stores it, and
remembers that it is empty. This was not measured by itself. A repeated fence shares the page reads of the first, but no
other work.

## Repair of fragmented data

A fragmented source takes four device units per 16 KiB. When every disk is both source and destination, that makes five
units against two, a ratio of 2.5. The quiet measurement is 817 against 320 MB/s, or 2.55, and the target is 1.5.

Reading in device order was not built. With 50 shards interleaved, a unit holds 1.06 blocks of the shard that moves, so
sorting saves 6% of the reads, and the destination would stay fragmented. It would pay only if the allocator kept each
shard in zones of its own.

In the last quiet run, which had four clusters running at once, one sequential repair ran at 18 MB/s. The cause
is unknown. Before the pacer, the replaced server alone received 888 MB/s.

## Scrub

The cursor is a block position, stored once a minute. The pause between reads is capped so that a pass takes six days:
6.02 by extrapolation at 1.5 TB. Fully fragmented, that is 700 reads a second. Publishing the progress at every change
raised an idle manager's traffic from 5,104 to 5,275 bytes a second (simulated), so it follows the stored cursor.

## Wrong measurements

- The defragmenter starts after 30 s without a write. It made the idle baseline exceed the catch-up (-380 µs per write) and
  the scrub look ten times faster. The cases now pause it with a write.
- The repair rate first counted only the replaced server, but most new copies go to the other servers.
