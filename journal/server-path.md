# The server's request path

## Problem

One server thread wrote 81,000 blocks a second against a roofline of 295,000, and read 139,000 against 232,000. The targets are 2.6 and 1.9
times the 79,000 and 134,000 of 0.4.1. **Both are missed:** it now writes 1.3 times as fast as before these changes, and the 8% that reads gained is within the noise.

## Method

Real processes on tmpfs, with the jobs `write-1-server` and `read-1-server` of `bench/compare_peers.py`: four volumes at queue depth 128, random
4 KiB, encrypted. The server is busy for over 90% of the time. Rates are the median (range) of three alternating runs of 1 s of release builds, on a
32-core EPYC virtual machine without VAES that ran nothing else. The *loaded host* is a newer EPYC at a load of 80 to 110.

Neither has hardware counters. Instructions and cache misses are from callgrind with a simulated cache of 1 MiB, on one server with one copy.

## Where the time goes

Shares of the server's `perf` samples, in percent, from one run each under some steal. The times are from the runs without `perf`.

| | Write, before | After | Read, before | After |
|---|---|---|---|---|
| Device: system calls and page cache | 7.7 | 9.1 | 16.4 | 19.5 |
| Sockets and the rest of the kernel | 9.9 | 13.0 | 15.3 | 18.9 |
| AES-GCM | 8.5 | 12.0 | 13.5 | 14.1 |
| CRC-32C and XXH3 | 5.2 | 5.4 | 5.4 | 5.0 |
| Copies | 4.4 | 6.5 | 4.2 | 4.2 |
| Clock | 1.3 | 1.6 | 2.4 | 2.5 |
| **Our code and the allocator** | **63** | **52** | **43** | **36** |
| Of it: index and undo log | 21.3 | | 11.4 | |
| Commit pipeline, reader and free space | 13.9 | | 4.4 | |
| Replication, mostly coroutine frames | 9.9 | | 12.8 | |
| `malloc` and the frame cache | 8.0 | | 4.1 | |
| Space budget | 4.4 | | 0 | |
| Shaper | 1.6 | | 2.1 | |
| Framing, timers and the rest | 4.0 | | 7.8 | |
| µs per request and server; the roofline's | 11.3; 3.2 | 8.6 | 6.7; 3.9 | 6.2 |

Without cipher, checksums and copies, a write took 42,700 instructions and now takes 25,000. Its simulated cache misses fell from 680 to 360.

Three suspects were wrong. XXH3 already used the vector instructions, no write compresses any more, and a release of the watermark rides on
the next write's record.

## Changes

Each row adds to the previous one.

| Change | Write, kIOPS | Read |
|---|---|---|
| Before | 83 (43-83) | 145 (144-147) |
| A leaf's recent extents are searched by interpolation instead of a scan of up to 12 KiB. The leaves of 64 writes are prefetched together, one level at a time. A change is moved twice instead of six times. | 88 (70-90) | |
| Objects and grants are found by hash. A counting Bloom filter spares a write the scan of the pending records. A short lookup descends once. | 98 (92-98) | 147 (116-169) |
| The space budget keeps a lower bound of the free shared space. | 102 (99-106) | |
| The event loop finishes its work between two events once they have taken 100 µs. | 109 (108-118) | 153 (149-155) |
| A request of one piece has two coroutine frames less, and a write is not copied. | 111 (110-112) | |
| An undo entry and the changes of a commit need no `malloc`. | 110 (101-114) | 157 (141-162) |
| Roofline | 299 (276-299) | 255 (235-270) |

The last two rows are within the noise. Four volumes on six servers went from 54 (50-74) to 39 (35-43) µs of the servers per write, under steal and with link-time
optimization; on the virtual disk, from 122 (97-310) to 63 (52-70).

The gains are larger on the loaded host. Five alternating runs on six of its cores. The last two columns are of test builds, and the last column also has a newer gateway:

| µs per request and server | 0.4.1 | Before | After |
|---|---|---|---|
| Write | 12.8 (10.3-13.2) | 11.9 (11.5-12.3) | 6.6 (6.1-8.3) |
| Read | 9.0 (7.5-9.7) | 6.4 (5.3-6.6) | 4.4 (3.8-4.8) |

**The space budget** was the hard case. The allowance of a full volume's grant holds few writes in flight. Each further one looked up its blocks and summed
the usage of all grants of the server, so its cost grew with the number of tenants. Now each such sum leaves half of the free shared space as a bound, from which
writes subtract the most that they can need. A sold-out server has no such space, and still sums for each write beyond an allowance.

**The event loop** used to receive from all links, then commit, then send, so 512 requests with their data left the cache between the stages. On the loaded host,
where other processes take the shared cache, a prototype that finished after every event cut a read from 8.4 (6.2-10.1) to 5.1 (4.5-7.4) µs, and the first four changes cut a write from 18.2 (15.0-19.4) to 11.3 (10.7-12.7).
A timeout still fires only after all input that preceded it.

## What gained nothing

Server CPU time relative to the same build without the change.

| Option | Write | Read | Verdict |
|---|---|---|---|
| Heap in huge pages | 1.02 | 1.02 | The first trial on the loaded host showed 0.8, which was noise. |
| mimalloc with huge pages, loaded host, before the changes | 0.89 | 0.95 | Within the noise. A write now calls `malloc` about twice. |
| Receives of at most 128 KiB; 64 KiB; 4 KiB | 1.11; 1.19 | 1.17 for 4 KiB | Smaller batches cost more than the cache saves. |
| 1 MiB of immediate reads from tmpfs per iteration, not 256 KiB | | 1.01 | |
| No prefetch of the next free frame | 1.04 | 1.05 | The prefetch stays. |
| ThinLTO | 0.99 | 0.90 | Reads reached 175 (155-178) kIOPS, which overlaps the range without it. Not enabled: the release binary would differ further from the one that the tests run. |
| Reads wait in batches of 16, whose leaves are prefetched together | | 0.93 | Within the noise, under steal. A read could then pass a later call of its link. Commit 49ed8ab7 has it as `lab/batch.diff`. |

Requests of 1 MiB were within 1.25 times of the roofline already, and their path is unchanged. In their profile, the kernel, the cipher and copies lead.

## Several threads

The simplest safe form is the gateway's: I/O threads that receive, decrypt, encrypt and send, while one thread keeps all state. It takes one argument of the
runtime. In a run under steal, and before those threads polled:

| kIOPS | No I/O thread | One | Two |
|---|---|---|---|
| One server, writes | 84 (77-91) | 81 (78-107) | 81 (80-104) |
| One server, reads | 114 (94-138) | 121 (106-131) | 109 (102-141) |
| Four volumes on six servers, writes | 125 (101-163) | | 145 (46-167) |
| The same, 1 MiB | 0.7 (0.6-1.0) | | 1.0 (1.0-1.0) |

Small requests gained nothing clear, and took 13% to 38% more CPU time on one server. So servers got no threads. Polling threads and large writes deserve a run without steal.

## What stands in the way

- **A flat profile.** No function of ours has 3% of a read or 2% of a write. The target for writes is 4.9 µs, of which the kernel, the cipher, the checksums and
  the copies take 4.1. Our 4.5 µs would have to fall to 0.8. That probably needs one record for many writes of an object, with one admission and one pass over the index, and so a new journal format.
- **Reads** would have to take 3.9 µs, which is the roofline on this machine. What is not our code takes 4.0.
- **I/O threads can take over only about 30% of a write and 35% of a read.** Six times the reads needs a store partition per thread, with a common allocator, journal order and shaper.
  The store's buffers have reference counts that are not atomic, and a fence relies on one thread for all of a member's writes.
