# Speed of the data path

## Problem

The goal was twice the efficiency of the fastest peer. In the first working version the gateway's one thread was saturated
while each server used a quarter of a core. All figures here are measured, on tmpfs, with the jobs of `docs/benchmarks.md`.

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
nothing, so the protocol code stays single-threaded. Spreading connections without regard to the volume would be simpler,
but two owners of one volume get 39 kIOPS where one gets 59. The costs: smaller batches (15% fewer IOPS per core), one
thread at most per volume, and a separate pool budget per thread, as with separate gateways.

**Polling.** Plain spinning made QD1 reads slower in two of three runs. The likely cause is that the kernel wakes the
receiver on the sender's CPU, where the spinning sender delays it. With `sched_yield` in the loop and a 1 ms limit, QD1
writes go from 400 to 134 µs and reads from 241 to 139 µs. It is `--busy-poll`, and off by default: at QD1 it takes 1.7 to
3.4 times the CPU time per request.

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

## Wrong guesses

- malloc had 10% of the profile, but the cache gained 5% at most. The time was mostly the cache miss on a cold block, and
  that moved to the new allocator.
- Delaying a loop to batch more was expected to trade latency for efficiency. It lost both.
- The QD1 write of d49b316 is 100 µs slower than the baseline's. strace showed an extra wait of about 1 µs per write, from
  the shaper's write batching. That looked like an extra sleep, but context switches per write were the same with and
  without the timer (3.4). Avoiding it saves some CPU time. It has not been measured on an idle machine, and part of the
  regression is unexplained.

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

A first comparison with Vitastor, on a machine at a load average above 100, gave total IOPS factors of 1.0, 0.6 and 0.8 for
writes, reads and the mix on tmpfs. On the idle machine they are 2.7, 1.5 and 3.0. Interleaving does not cancel an overload.
