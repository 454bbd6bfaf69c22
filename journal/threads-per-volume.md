# More cores for one volume

All figures are from real processes: 6 servers on tmpfs, 3 copies, encrypted loopback links, `block_load` over vhost-user, random 4 KiB requests at queue depth 128
unless stated. Cells are kIOPS for writes / reads, as medians (ranges) of three alternating runs on an idle 32-core virtual machine. Equal binaries differ by up to 15% between
two sets of runs, so compare within a table.

## Problem

One volume has one gateway thread, which was saturated: 95% busy with writes and 89% with reads.

Shares of its samples at 5bca850d, from `perf` on a busy host, which has no cycle counters:

| Part | Writes | Reads | Can leave the thread |
|---|---|---|---|
| `sendmsg`, which on loopback includes the receiver's TCP and wake-up | 22% | 12% | Yes |
| `recv` | 2% | 8% | Yes |
| TLS records | 17% | 9% | Yes |
| Quorum rules, hedging and the routing of replies | 18% | 25% | |
| Volume, admission and shard session, with the checks for snapshots | 11% | 11% | |
| Virtqueue and the copy of the guest's data | 9% | 11% | |
| Frames and byte queues | 7% | 7% | |
| The guest's interrupt | 3% | 5% | |
| Budget, limits, usage counts and stage times | 3% | 4% | |
| Allocator, clock, checksums, `epoll` and the loop | 8% | 8% | |

So the features that were added after the last measurement cost under 4% here. On a less busy host, `sendmsg` alone had 37% and 21%, because more receivers were asleep.

## Options

| Option | Assessment |
|---|---|
| Remove the largest items of the profile | There are none. No function of ours has 3%, and the largest ones stall on the first access to a request's state. |
| Threads by shard | Not built. It would divide the quorum work too. But a snapshot's cut, the order of connections, the budget and the writer's claim all assume one thread. Each thread would also need its own links, which makes the batches smaller. |
| **Move the links to the [I/O threads](large-transfers.md), as for large requests** | Chosen. The protocol stays on one thread, so it needs no barrier, and the mechanism and its tests existed. |

Those threads had ignored payloads below 32 KiB, because a request pays two more wake-ups. They now start for any payloads that saturate the loop, and stay only while the rate is 20% higher.

## Steps

| Variant, threads forced on | Writes | Reads | Gateway CPU µs |
|---|---|---|---|
| No I/O thread | 61 (53-67) | 110 (90-137) | 16 / 8 |
| The same, polling | 72 (53-77) | 136 (99-139) | 14 / 7 |
| 1 thread | 63 (59-66) | 120 (106-126) | 22 / 11 |
| 2 threads | 91 (83-99) | 121 (119-148) | 22 / 13 |
| 4 threads | 104 (90-106) | 129 (123-150) | 25 / 15 |
| 3 threads, which poll | 102 (54-108) | 157 (138-178) | 33 / 23 |
| 1 thread, and the loop polls too | 83 (75-84) | 148 (141-162) | 23 / 13 |
| 2 threads, likewise | 108 (105-111) | 175 (151-178) | 25 / 16 |
| 3 threads, likewise | 114 (114-126) | 186 (155-191) | 32 / 20 |
| 6 threads, likewise | 118 (115-119) | 164 (160-167) | 52 / 31 |
| 3 threads, and the device starts 8 requests per iteration instead of 256 | 120 (98-125) | 151 (134-162) | 31 / 25 |
| The same with 16 | 120 (101-127) | 186 (177-188) | 31 / 20 |
| **The same with 32** | **131 (120-138)** | **206 (196-225)** | 28 / 18 |
| Roofline with one thread | 129 (119-134) | 246 (210-256) | 8 / 4 |

**Wrong guess:** that the threads alone would gain the half of the loop's time that they take over. Reads gained 10% to 17%. With a fixed queue depth, the rate is the inverse of the latency,
and each stage waited for a wake-up and then for a whole batch. Polling removes the first wait, and shorter steps the second. Without threads, steps of 16 gain nothing (54 / 100 against 57 / 102).

The hand-over between threads also became cheaper, which was not measured by itself: one signal per nonempty mailbox, no `epoll_ctl` per batch, and one return per batch of buffers.
The loop sees at once what a thread has sent, because reads prefer links that have unsent frames.

## The core budget

| Rule | Reason |
|---|---|
| Below 128 MiB/s of payloads, the loop only adds up their sizes | Sparse traffic and queue depth 1 run no timer, and start no thread. |
| A loop is saturated only if it has had 60% of a core | The first version counted the wait for a processor as work. On a host with a load of 60, it kept its threads because they won a larger share of the processors, at 50% more CPU time per request. |
| The threads and their loop poll for 500 µs after an input, and only while at most half of the host's processors run a thread | `/proc/loadavg` has that count, and includes the loops that poll, so the processes of a host need no shared state. |
| A server polls for a [serial client](small-requests.md#queue-depth-1) under the same condition | One such client kept up to 14 servers spinning, however few cores they shared. On a busy host, that client now has the latency of sleeping servers. |

## Checks

A build with ThreadSanitizer ran the stream tests, `test_io_threads.py`, and verified loads over NBD and vhost-user whose links changed threads every 20 ms. It reported only the coverage counters,
which a release build lacks.
