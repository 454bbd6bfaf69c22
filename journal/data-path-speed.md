# Speed of the data path

## Problem

The goal was twice the efficiency of the fastest peer. In the first working version the gateway's one thread was saturated
while each server used a quarter of a core. All figures here are measured, on tmpfs, with the jobs of `journal/figures-0.3.0/benchmarks.md`.

## Roofline

Per 4 KiB request at queue depth 1, with 3 copies. The system calls of the gateway and the servers were counted with strace.

| | Read | Write |
|---|---|---|
| Messages | 2 NBD + 4 (data and version probe) | 2 NBD + 6 |
| Gateway system calls | 3 sends, 3 receives, 2.3 waits | 4 sends, 4 receives, 3.1 waits |
| Server system calls | 4 + 3 | 3 x 4 |
| Wake-ups in sequence | 4 | 4 |
| Copies of the data in the kernel | 5 | 11 |
| Copies in user space | 0 | 1 per server, for alignment |
| CRC-32C passes | 2 | 4 |

On the test machine a null NBD server takes 92 µs per request over a Unix socket and 124 µs over TCP, nearly all of it for
waking a halted vCPU. So a design with a gateway cannot get below about 220 µs without polling. With deep queues, batching
shares the system calls and wake-ups. fio's NBD client alone then costs 12 µs of CPU time per request, and four clients get
340,000 reads per second from the null server.

## Trials

Commit e521279 holds the variants behind environment variables. Each ran alone on an idle machine, three times for 2 s.
Cells are minimum-maximum.

| Variant | Write kIOPS | Read kIOPS | Read kIOPS per core | QD1 write IOPS | QD1 read IOPS | Decision |
|---|---|---|---|---|---|---|
| 1 gateway thread | 70-75 | 89-105 | 23.8-25.4 | 2,646-3,098 | 3,816-4,004 | |
| 2 threads | 116-117 | 140-150 | 22.3-23.4 | 2,552-2,847 | 3,774-4,311 | |
| **4 threads** (base of the rows below) | 166-174 | 206-232 | 19.8-21.2 | 2,606-2,799 | 3,801-4,220 | Default from 16 cores on |
| ThinLTO | 160-172 | 188-229 | 18.7-21.0 | 2,668-2,818 | 3,640-4,366 | No gain |
| Reno instead of BBR | 147-168 | 221-227 | 20.6-21.1 | 2,848-2,894 | 3,909-4,378 | No clear gain |
| Sleep 100 µs to collect a batch | 105-113 | 136-139 | 18.8-19.5 | 1,891-2,033 | 2,146-2,243 | Worse |
| Poll for 300 µs | 168-180 | 267-274 | 20.7-21.2 | 4,128-4,720 | 2,864-4,518 | Improved below |

| Variant | Sequential write MiB/s | Sequential read MiB/s | Decision |
|---|---|---|---|
| 1 gateway thread | 599-764 | 1,353-1,643 | |
| **4 threads** | 2,236-2,533 | 4,170-4,358 | |
| Reno | 2,104-2,305 | 3,867-4,567 | No gain |
| 2 MiB Unix send buffer | 2,058-2,295 | 4,609-4,913 | Kept |
| 1 MiB receive blocks instead of 256 KiB | 1,630-2,221 | 4,066-4,255 | Worse |
| 256 KiB stripes | 2,044-2,302 | 4,023-4,413 | No gain |
| 1 MiB stripes | 1,925-2,104 | 3,632-4,686 | No gain |

**Threads.** A connection moves to the thread that owns its volume after negotiation, TLS session included. Threads share
no protocol state, so the protocol code stays single-threaded. Spreading connections without regard to the volume would be simpler,
but two owners of one volume get 39 kIOPS where one gets 59. The costs: smaller batches (15% fewer IOPS per core), one
thread at most per volume, and at first a separate pool budget per thread. The threads now share a pool's tokens as one atomic
refill time (the generic cell rate algorithm), which takes 0.3% of the gateway's profile. Routing all volumes of a pool to one
thread would need no sharing, but limits the pool to the first row above. The bound on requests above the budget is still per
thread.

**Polling.** Plain spinning made QD1 reads slower in two of three runs. The likely cause is that the kernel wakes the
receiver on the sender's CPU, where the spinning sender delays it. With `sched_yield` in the loop and a 1 ms limit, QD1
writes go from 400 to 134 µs and reads from 241 to 139 µs. At QD1 that takes 1.7 to 3.4 times the CPU time per
request. [polling.md](polling.md) has the policy that became the default.

The following were measured only on a busy machine, where two copies of one binary differed by up to 30%. To reduce that,
all processes were pinned to one CPU, or profile shares were compared.

| Change | Result | Decision |
|---|---|---|
| Per-thread cache of buffers and coroutine frames (a1108c2) | Reads per core 13,600 to 14,300; writes unchanged | Kept |
| Prefetching the cache's next block (not committed) | 10,260 to 10,310 reads per core | No gain |
| Huge pages for the heap (`glibc.malloc.hugetlb=1`) | 10,260 to 10,360 | No gain |
| `SCHED_BATCH` | 10,260 to 9,680 | Worse |
| Sending the stripes of a read without joining them | Removes a copy that took up to 10% of the gateway's time. With the send buffer and other changes: 3,993 to 4,881 MiB/s on the idle machine | Kept |
| A custom OpenSSL BIO instead of memory BIOs | libc's share falls by 0.5 to 4 points; throughput within noise | Kept |
| No kernel timer for deadlines below 20 µs | CPU time per QD1 write 3 to 17% lower in four of five pairs | Kept |

## Second round

With 4 x QD32 reads, the gateway spent 57% of its time in `sendmsg`, 21 points of that for waking the receivers, and 22% in user
space. So the trials aimed at fewer messages and wake-ups. Commit 2df6c54 holds them. Each ran three times for 1 s on the idle
machine. The first row is two identical clusters, so it shows the noise. CPU time counts fio, the gateway and the servers.

| Variant | Read kIOPS | CPU µs per read | Write kIOPS | Sequential write MiB/s | Decision |
|---|---|---|---|---|---|
| Unchanged | 183-221 | 47-53 | 134-161 | 1,986-2,267 | |
| Handle further input for up to 100 µs before sending | 186-226 | 45-51 | 143-155 | 1,791-1,951 | 4% less CPU, but slower sequential writes |
| The same for 200 µs, waiting 15 µs for more input | 169-185 | 50-55 | 90-148 | 1,752-2,192 | Worse |
| Probe a server that already has a frame queued | 185-219 | 46-52 | 141-160 | 2,144-2,288 | No gain |
| Choose the data source that way too | 202-238 | 44-49 | 142-159 | 2,193-2,419 | See below |
| Each thread reads from a fixed pair of replicas | 216-230 | 45-48 | 130-164 | 2,206-2,335 | See below |
| Unix sockets between processes of one host | 223-231 | 44-45 | 158-185 | 2,221-2,587 | See below |
| Reno instead of BBR | 193-227 | 47-50 | 146-158 | 2,069-2,297 | No gain |
| Poll for 50 µs | 246-279 | 44-49 | 147-161 | 1,977-2,185 | |
| **Poll for 300 µs** | 253-294 | 43-51 | 153-178 | 1,994-2,507 | Kept: [polling.md](polling.md) |

Both ways of concentrating reads gain about 7%, but only because 32 requests share six servers. On slow devices they would put
a burst on one replica.

Unix sockets save 10% here and 13% of the CPU time with 96 servers on one host. They do nothing for a cluster of several hosts,
and they would bypass firewall rules on the servers' ports, including those of the partition tests. Shared-memory rings have the
same limits and were not built.

## Third round

The machine has no cycle counters, so costs are CPU time. This is a 4 x QD32 read of version 0.1.0, at 345 kIOPS:

| | fio | Gateway | Servers | Vitastor, all processes |
|---|---|---|---|---|
| CPU µs per read | 9.1 | 11.3 | 17.4 | 61 |
| Of that, user space | 2.6 | 3.2 | 4.8 | |
| Sends | 1.8 | 6.1 | 5.2 | |
| Receives | 2.9 | 2.0 | 0.8 | |
| Waiting and polling | 1.3 | 0.4 | 4.1 | |
| `pread` | | | 1.6 | |
| Wake-ups per read | 0.04 | 0.00 | 0.00 | 0.39 |
| Wake-ups per QD1 write | 1.0 | 2.6 | 3.0 | 17.6 |

All 14 threads are nearly always running, so IOPS per core rise only with the throughput, and fio limits that.

Commits 6e83657 and 3a702b3 hold the variants, which `bench/experiment.py` switches in a running cluster. Each row differs from
the first in one thing. Three runs of 1 s on the idle machine:

| Variant | Read kIOPS | CPU µs per read | Decision |
|---|---|---|---|
| With the changes that the next four rows undo | 273-278 | 47 | |
| Neither probes nor data requests prefer a server with unsent frames | 233-265 | 51 | |
| Only probes do | 245-262 | 52 | Both kept; data requests only on a device far below the latency target |
| A read from tmpfs waits for the end of the loop iteration | 251-266 | 51 | Immediate reads kept |
| Shards and members are looked up in trees | 267-272 | 48 | Hash tables kept |
| The gateway sends at most every 40 µs | 271-282 | 47 | No gain |
| The same, every 100 µs | 258-286 | 47 | No gain |
| 2 gateway threads, with a polling threshold of 40 µs | 144-156 | 43 | Loses 45% of the throughput |
| 1 gateway thread | 102-111 | 38 | Loses 63% |

The three changes seemed to give 11%, 9% and 3%. Against 0.1.0, on another machine of the same kind, together they gave only 7% more
reads and 6% more per core.

| Variant | Sequential read MiB/s | CPU µs per MiB | Sequential write MiB/s | CPU µs per MiB |
|---|---|---|---|---|
| Unchanged | 3,670-5,090 | 2,437 | 1,770-1,930 | 5,527 |
| Sends of 256 KiB or more run on io_uring's worker threads | 4,690-5,000 | 3,264 | 1,720-2,180 | 6,314 |
| The same, only in the gateway | 4,440-4,640 | 2,733 | 1,920-2,080 | 6,585 |
| The same, only for 1,000 KiB or more | 4,570-5,480 | 2,530 | 2,030-2,120 | 5,132 |

We expected the workers to double the sequential reads, because sends are half of a gateway thread's time. They mostly added CPU time,
and were removed. The last row gains 10 to 14%, but also for writes, whose sends should rarely be that large, so it may be noise.

These were measured only on a busy machine:

| Change | Result | Decision |
|---|---|---|
| One `io_uring_enter` for six sends and one for six receives, in a separate program on one CPU | 5.6-6.6 µs per message, against 5.9-7.0 with epoll | Not built |
| Sending as soon as 120 KiB are queued, while they are in the cache (not committed) | Sequential reads 3,670-4,300 MiB/s, against 3,650-4,350 | No gain |
| Profile-guided optimization with ThinLTO (12621d8) | Write, read and mix per core +2%, -3% and +10%, with overlapping ranges | Removed |

The last was meant for low queue depth. With 32 servers on emulated devices, half of a server's CPU time is user space, with
no function above 4%, and a quarter of a gateway's is for waking receivers. We have no valid comparison for that case.

Unix sockets became the option `--unix-links`. We expected 10% from them, and the final run gave 15 to 30% more IOPS. Their first version
trusted the channel binding. A review showed that any user can choose both names of an abstract socket and relay the handshake, so
both ends now compare user IDs.

## Sequential I/O on a disk

Huge pages and larger stripes had gained nothing on tmpfs, and were dismissed for that reason. That was wrong for the disk.
These are means of two runs of 1 s on the idle machine; the repetitions were lost when that machine failed.

| Variant | Write MiB/s | Read MiB/s | Decision |
|---|---|---|---|
| Unchanged | 332 | 1,617 | |
| **Large buffers from huge pages** (a8f9391) | 387 | 2,506 | Kept |
| That, and **commits of up to 1 MiB** instead of 256 KiB | 629 | 2,451 | Kept for writes of 64 KiB or more (1e87a31) |
| That, and 256 KiB stripes instead of larger commits | 679 | 2,648 | Spreads skewed traffic less; large volumes have them anyway |

The likely causes: a buffer of 4 KiB pages needs one DMA segment per page, and this disk takes 254 per request; and it has no
FUA, so each commit flushes its cache. A server uses huge pages only with direct I/O and once it holds more than 2 MiB of large
buffers. It returns them when idle: 3 s after sequential I/O, three servers held 5 to 6 MiB each, against 11 to 28 MiB with the heap.

The full benchmark then read only 1,544 MiB/s. Unlike this trial it runs random writes first, so fragmentation is the likely cause.

## Block status

`nbdinfo --map` sends one request at a time, and a request covers at most 4 GiB. So 40 TB take over 9,000 round trips, each to
every shard. We expected the loop over 4,096 stripes per request to matter. Skipping it for empty ranges changed little: half of
the gateway's time was `sendmsg`, because only 64 probes ran at a time and the rest followed in small batches. Starting all at
once took the time from 15.2 to 8.8 s (one run each, on four cores of a busy machine). Answering from a cache would miss the writes
of another gateway. NBD's 64-bit extension would need one request, but the clients in Debian 12 lack it.

## Wrong guesses

- malloc had 10% of the profile, but the cache gained 5% at most. The time was mostly the cache miss on a cold block, and
  that moved to the new allocator.
- Delaying a loop to batch more was expected to trade latency for efficiency. It lost both.
- The QD1 write of d49b316 is 100 µs slower than the baseline's. strace showed an extra wait of about 1 µs per write, from
  the shaper's write batching. That looked like an extra sleep, but context switches per write were the same with and
  without the timer (3.4). Avoiding it saves some CPU time. A later run on the idle machine gave 328 µs against the
  baseline's 308 µs, and 318 µs with scrub disabled.

## Unwritten extents

On ext4, durable 4 KiB writes at QD1 reach 3,465 to 4,104 IOPS on a file from `fallocate`, and 6,481 to 6,973 on a zeroed
one. Only the first write of each block pays this, while zeroing a 2 TB file would delay the first start by many minutes.
So `--allocation zeroed` is an option. Block devices are not affected.

## What remains

- Small reads. Outside the kernel the profile is flat: the allocator has 5%, the index search 3%, and no other function 2%.
  A read takes six messages where a peer with a client library takes two. Closing that gap needs a client library without
  the NBD hop, or reads without a version probe, which would make safety depend on leases.
- Sequential I/O. A gateway thread receives each written byte once and sends it three times, and on loopback it also runs
  the receivers' TCP stack. The roofline gives each of those copies its own core. Not tried: several threads per volume,
  and `MSG_ZEROCOPY`, which copies anyway on loopback.
- Repair. Its data travels in a Protobuf field, and copying or clearing memory in user space takes a fifth of its CPU time.
  A response with a separate payload would avoid most of that.

A first comparison with Vitastor, on a machine at a load average above 100, gave total IOPS factors of 1.0, 0.6 and 0.8 for
writes, reads and the mix on tmpfs. On the idle machine they are 2.7, 1.5 and 3.0. Interleaving does not cancel an overload.

## Vector state after a checksum

The paged index and the per-server latency histograms made 4 KiB writes dearer. In a profile on an Intel host, adding one sample to
a histogram took about 270 ns, and so did `log2f`. ISA-L's CRC returns without `vzeroupper`, and the SSE code after it paid for that.

| Profile samples for 524,288 writes; real processes on a shared host, one run each | Gateway | One server |
|---|---|---|
| 0.3.0 | 15,071 | 8,409 |
| With the new index and histograms | 18,373 | 11,820 |
| **And `vzeroupper` after each checksum** | 14,462 | 9,889 |

What remains in the server is spread over a dozen functions of the index.

On an idle AMD host, e25583b is still slower than 0.3.0. Medians of three alternating runs: 15,100 against 18,100 writes per core, 23,200
against 26,500 reads per core, and 4,105 against 5,269 MiB/s of sequential reads. The first run of 0.3.0 was as slow as the new version.
