# Host records are synced in groups

All figures are measured on real processes on a shared machine with one virtio disk, unless they are calculated.

## Problem

Each busy server of 0.5.0 called `fdatasync` on its [host record](host-record.md) once a second. With 1,000 servers on 32 cores, the run
queues became unbalanced, and 43% to 66% of the requests were late without any failure, against 0.2% to 0.4% with the records on tmpfs.
A repair added 620 flushes a second. The limit is one flush a second per host, which the lag of 1 s needs, and one for each request without a
write quorum.

## Options

| Option | Assessment |
|---|---|
| Write less often | A longer lag, in which an old disk goes undetected |
| Keep the files, and call `syncfs` once | It also waits for every other dirty page of the system disk. |
| Keep the files, write with `O_DIRECT`, and flush one of them | True for overwrites on ext4, but no file system promises it |
| One file, and a lock around its sync | A paused server would stop the records of all others. |
| Counters in a mapped page of that file | A failed or read-only system disk would kill every server with `SIGBUS`. |
| **One file, and three counters in shared memory** | Chosen |

A writer notes the number of the next sync, and is done once a sync with that number or a higher one has succeeded. The first waiter claims
the next start time, at least 20 ms after the previous one on average; the others take over if it does not finish. Time thus only chooses who
syncs. Each slot keeps a block of its own, so a torn write damages no other record. A sync by another process does not report our failed
writeback, so each writer asks for that with `sync_file_range`.

The server's own file remains as its lock, and as the way to delete one record. It holds a record that every disk is behind. Erasing it would
have let 0.5.0 take a disk from before the upgrade for a mere clone, and keeping it would have let that disk match.

## What each change gains

| Change | Before | After |
|---|---|---|
| Group sync, 1,000 servers: flushes a second | About 1,000 | 51 |
| The same: late requests before the failure | 43% to 66%, in earlier runs | 0.1% to 0.3% |
| A seal asks for the sync only once its write quorum is late, 125 servers: further record writes of a rack's repair (one run each) | 1,130 | 195 |
| One lasting thread: thread starts per server and second | 1 | 0; not timed |

With the first change, attainment through a rack failure was 0.73, 0.65 and 0.55 with the records on the disk, and 0.79, 0.63 and 0.34 (with stolen CPU
time) on tmpfs. So the records no longer explain any of the rest.

The repair's flushes came from seals: the first members that stored one were asked to sync at once, although the write quorum followed within a round
trip. The remaining ones are seals and writes whose quorum is really late on saturated CPUs. The effect of that change on attainment was below the noise.

## Built and not kept

One block per server still makes 1,140 disk writes a second. We suspected those, and built two further steps with their tests. The comparison with
tmpfs then left nothing to gain, so neither was measured at full size.

- **Write every 750 ms, and sync within 250 ms.** That gives four flushes a second with the same lag, but more wake-ups per server.
- **Slots of 128 bytes.** 1,000 records are then 64 adjacent blocks, but one damaged block hits 32 servers.

## Costs

- On a host with more than 50 busy disks, a write waits up to 20 ms for its sync to start. That adds to the lag of 1 s, and to a read without a write quorum.
- A host with a few dozen disks flushes about as often as before.
- Each server keeps one more thread, and `records` grows by 12 KiB for each disk that has ever run on the host.
- The loss of `records` loses the records of all servers of the host, as the loss of the directory did.

**Checks:** `GroupSyncTest`, `HostRecordFileTest`, `Takeover.SealWith*`, and `test_host_record.py` with 0.5.0.
