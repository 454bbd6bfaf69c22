# What limits small requests

## Problem

After the three rounds of [data-path-speed.md](data-path-speed.md), reads per core were 1.2 to 1.6 times Vitastor's (target 2), the
QD1 write p99 was a third of Ceph's (target a fifth), and encryption cost 27%. This round tried structural changes.

All figures are measured. Unless stated otherwise they are medians of two to four runs of 1 s on an idle 32-core machine, and CPU
time is per request and includes fio. Identical clusters differed by up to 7%. Each table is from one machine.
Commit 74e0e9c holds most switches and the scripts.

## Why small gains did not show

With 4 x QD32 reads, the four gateway threads and the six servers never sleep. A cheaper request only makes their batches smaller.
So IOPS per core are the throughput divided by 14, and fio's NBD client, at 11 to 12 µs per request, ends the throughput at about
350 kIOPS. Beyond that, threads would have to sleep, and a wake-up costs about as much as five requests on this virtual machine.

| Reads on tmpfs | kIOPS | CPU µs | TCP segments per read | Decision |
|---|---|---|---|---|
| Version 0.2.0 | 258 | 48.4 | 1.16 | |
| No version probes (unsafe; an upper bound) | 345 | 37.9 | 0.89 | See below |
| Servers never poll | 233 | 46.3 | 1.16 | Loses more throughput than it saves |
| Servers sleep until 60 or 200 µs after their last input | 268, 213 | 43.4, 47.5 | 1.46, 1.39 | Not pursued: at 100 µs, writes and the mix lose 8 to 13% |
| The gateway does, for 150 µs | 168 | 46.3 | 0.81 | Worse |
| One clock reading per loop iteration | 273 | 46.2 | 1.18 | 1% on a second machine; not worth stale times |
| Reno instead of BBR | 285 | 44.0 | 1.21 | Nothing on a second machine, nor with CUBIC |

On the disk, the gateway's sleeping saved 15% of the CPU time of writes and 3 to 9% of that of reads, but cost 6% and 13 to 28% of the IOPS.

**Probes.** A reply on the same link could replace a probe, if servers announced lost epochs on that link. By estimate that gains half
of the upper bound, because a second replica must still answer. The gateway would also have to know that the replica with the data
has missed no write of an earlier owner. We did not build it.

## Input between sends

A gateway sent to all its servers at the end of each iteration, so a request took about four iterations, and each had a quarter of the
32 requests. Sending only on the oldest streams, and then looking for input, lets the other messages grow. It needs no timer.

| Streams per iteration | Read kIOPS | CPU µs | Segments | Write kIOPS | CPU µs | Segments |
|---|---|---|---|---|---|---|
| All | 279 | 45.9 | 1.24 | 165 | 71.3 | 1.65 |
| All, NBD first | 279 | 45.9 | 1.10 | 178 | 66.9 | 1.67 |
| 3 | 299 | 42.8 | 0.97 | | | |
| **2** | 300 | 41.7 | 0.88 | 171 | 68.1 | 1.29 |
| 1 | 277 | 44.5 | 0.85 | 176 | 66.5 | 1.14 |

We chose two streams, or a third of them if that is more, so that a server with hundreds of links needs few iterations.

We chose too early. Later runs confirmed only the 15 to 30% fewer segments:

| Job | Change in throughput, one value per machine |
|---|---|
| Reads | +8%, +10%; encrypted 0 to -5% |
| Writes | +4%; encrypted -6 to -9% |
| Mix | -1% |
| Reads, writes on the disk | +8% (with one stream), -8%; -7% |
| Sequential writes | +11% |
| Sequential reads | -10%; encrypted -13% |

Against 0.2.0, the final version has +1%, -6% and +4% per core for writes, reads and the mix, which is within the noise. Whether fewer
packets pay on a real network is not measured.

## Queue depth 1

The tail and half of the mean were the servers' wake-ups. A server cannot tell a serial client from sparse traffic, so the gateway now
flags the requests for which it polls. A server polls while it gets more than 1,000 of them a second, also while its disk works.
The gateway's own threshold fell from 2,000 to 1,000 a second, to include writes to a disk. Cells are mean µs, p99 µs and CPU µs.

| Job | Version 0.2.0 | Servers poll only while their disk works | **Polling on the flag** (other machines) |
|---|---|---|---|
| Write, tmpfs | 215, 377, 491 | | 116, 220, 866 and 121, 537, 890 |
| Read, disk | 279, 803, 583 | 272, 799, 623 | 182, 383, 1,295 |
| Write, disk | 676, 1,450, 928 | 536, 1,311, 1,762 | 414, 885, 2,410 |

The lower latency costs 1.8 to 2.6 times the CPU time. A server stops polling when another thread needs its core. In a pool of more
than about 14 servers, each gets too few requests to start, which bounds the cost and also ends the gain.

## Encryption

| Variant | Read kIOPS | Write kIOPS | Sequential write MiB/s | CPU µs of a sparse request, without fio |
|---|---|---|---|---|
| No encryption | 273 | 174 | 1,920 | 362 |
| OpenSSL 3.0 | 199 | 125 | 984 | 466 |
| Our own TLS record layer on libipsec-mb (17735da) | 235 | 145 | 1,280 | 382 |

That layer took the traffic secrets from OpenSSL's handshake, copied nothing, and encrypted 4 KiB in 0.4 µs instead of 1.9 (on a busy host). We
removed it: the gain does not justify a second implementation of security-critical code. [It returned](tls-records.md) as the only one.

We expected OpenSSL 3.6, which has vector AES, to give most of that gain. It gave +7%, -11% and +9% for the first three columns, so
the cost probably lies around the cipher. The test kernel has no kernel TLS.

We then blamed the number of records, because each loop iteration made one per stream. Encrypting just before the send makes one per message,
and is kept, but changed reads by +6% and writes by -3%, with overlapping ranges. Reusing OpenSSL's buffers and ours, and omitting the last,
failing `SSL_read`, changed nothing.

## Low queue depth on many servers

Fleets of 16 servers on emulated devices got the same open-loop traffic, 3,100 requests a second, at the same time and on the same
cores of a busy host. That resolves about 1%. A fleet takes 1.6 cores, and seven wake-ups of about 75 µs per request.

| Variant | CPU time of the gateway | Of the servers |
|---|---|---|
| Reno instead of BBR | 0% | +1% |
| Profile-guided optimization with ThinLTO | 0 to +3% | 0% |
| Code in huge pages | 0% | -2% |
| Heap in huge pages | -3% | -4% |
| Both, with libstdc++ and Abseil linked statically | -3%; on 4 cores -7% | -8%; on 4 cores -9% |
| Input between sends, no config lookup per request and other changes since 0.2.0, on 4 cores | -5% | -2% |

We expected the most from the compiler, because 45% of the time is in user space and no function has 4%. That time seems to be the first access to
each page after a wake-up, not instructions. For the same reason we did not build a second request path without coroutines.
Huge pages would take up to 2 MiB of an idle server's 5 MiB, and gained nothing with deep queues.

What remains is the number of wake-ups. A gateway wakes for each reply although only the last completes a request; we estimate 6 to 10%
for avoiding that.

The cost of encryption seemed higher than in 0.2.0. Three interleaved runs of both with `--encrypt-local-links`, on 14 cores of a busy
machine, gave overlapping ranges in all five jobs, so no regression is shown.
