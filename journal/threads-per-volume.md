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

## Result

One binary (53f0aac3), without I/O threads and with up to three, which the policy starts by itself. Runs last 1 or 2 s, including that start.

| Job | Without | With | Gateway CPU µs without; with |
|---|---|---|---|
| vhost-user, steps of 32 without and of 64 with | 73 (71-78) / 135 (134-138) | 130 (120-130) / 198 (178-204) | 14 / 7; 29 / 19 |
| NBD | 63 (49-67) / 114 (109-129) | 110 (93-140) / 206 (181-206) | 15 / 8; 32 / 18 |
| Queue depth 512 | 65 (63-76) / 167 (148-184) | 154 (145-170) / 205 (164-224) | 15 / 6; 23 / 17 |
| Queue depth 16 | 31 (27-33) / 46 (40-49) | 44 (43-46) / 59 (45-60) | 30 / 19; **79 / 56** |
| `qemu-img bench` over NBD | 24 (20-25) / 32 (27-33) | 37 (33-49) / 41 (39-42) | 37 / 21; **89 / 79** |
| 20 servers | 67 (47-75) / 114 (108-115) | 104 (89-110) / 164 (149-164) | 15 / 9; 34 / 21 |
| Four volumes, which start no thread | 178 (166-235) / 405 (392-467) | 177 (173-189) / 437 (424-468) | 19 / 9; 19 / 9 |
| Queue depth 1, likewise | 8.7 (7.4-9.9) / 10.9 (10.3-12.2) | 8.0 (7.8-8.6) / 11.7 (11.1-12.2) | 113 / 90; 122 / 84 |
| 1,000 requests a second, likewise | | | 184 / 125; 178 / 122 |
| vhost-user, **while the hypervisor withheld processors (81 s of waiting for 514 s of work)** | 54 (28-54) / 96 (92-130) | **53 (37-88)** / 155 (117-184) | 18 / 10; 41 / 21 |

The gain costs two to four times the gateway's CPU time per request, on cores that were idle. Under steal, the writes paid that for nothing, probably because the policy compares two
rates from different instants. Four threads were no faster than three (64 / 143 in the last row), so three are the default now. For 1 MiB requests of one volume, which had threads
already, the polling and the shorter steps add 5% to 9%, within the noise, and 20% to 30% of CPU time.

## What stands in the way

- **The loop is still the limit,** at 7.6 µs per write and 5 µs per read, including its polling. More needs threads by shard, or fewer cache lines per request. The roofline has one thread
  in all, so the product is still at three to four times its CPU time per request.
- **Several busy volumes** gain nothing. Their threads already use the cores, and six servers limit the writes.
- **`nbdcopy` of an empty 2 TiB volume** was not changed. It takes 3.7 s on 12 servers, against 2 s with qemu-nbd; `qemu-img convert` takes 1.0 s. It asks 16,384 times for 128 MiB, and each
  answer needs a read quorum of [every shard](wide-workloads.md#block-status-of-40-tb-not-improved). That saturates the loop at 230 µs per request, and the servers poll meanwhile, for 30 CPU seconds.
  Its four connections could share probes, but each round would then wait for the previous one: by estimate 2.5 s.

## Checks

A build with ThreadSanitizer ran the stream tests, `test_io_threads.py`, and verified loads over NBD and vhost-user whose links changed threads every 20 ms. It reported only the coverage counters,
which a release build lacks.
