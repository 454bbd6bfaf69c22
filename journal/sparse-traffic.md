# The cost of sparse traffic

The goal is half of the CPU time and packets per request, with encryption. The first attempt reduced neither. The
[second](#second-attempt-a-fleet-of-quiet-shards) removed a sixth of the packets, and less of the CPU time.

## First attempt

`bench/measure_sparse_traffic.py` sends 2,000 requests of 4 KiB a second, half of them writes, to 24 real servers with emulated disks over
loopback. Three alternating runs on a shared virtual machine with 32 vCPUs:

| Per request | 0.3.0 | The next round, with all its changes |
|---|---|---|
| CPU µs, gateway and servers | 591, 419, 423 | 599, 458, 551 |
| Wake-ups | 6.4, 6.8, 6.7 | 7.1, 7.3, 7.1 |
| Packets | 5.6, 5.5, 5.5 | 5.7, 5.7, 5.7 |

## Roofline

A write needs three round trips and a read two, so a request needs **5 messages** and their 5 wake-ups, and one more for the NBD request.
An emulated disk adds up to two. At this rate the ACKs ride on the next message. By calculation, a link with over 40 ms between
requests adds 2.5 ACKs, and an MTU of 1,500 adds 4 packets: 7.5 to 11.5, which matches the 10 that were counted on separate machines.

A profile of 0.3.0 on a busy host gave these shares of the samples in its processes, startup included:

| Part | Share |
|---|---|
| Our code, in which no function has 2% | about 30% |
| OpenSSL | about 23% |
| `sendmsg`, which on loopback includes the receiver's TCP | about 22% |
| `epoll_pwait2` and the context switch | about 12% |
| `recv` | about 6% |

Even free encryption would therefore leave three quarters. Half needs fewer messages, or a cheaper stack and record layer together:
datagrams with our own encryption and congestion control, or reads from one replica under a lease. The first is a second transport with
security-critical code, which [small-requests](small-requests.md) rejected at a gain of 18%. The second makes safety depend on clocks.
We built neither, and spent the time on [repair pacing](repair-pacing.md).

## Second attempt: a fleet of quiet shards

The [run on 1,500 servers](full-size-run.md) counted 12 packets and 1.3 ms of CPU time per request. Most shards there get less than ten
writes a second, so 0.84 of all write frames were followed by a release frame with the watermark. Each cost a packet, an ACK and a wake-up
of the server. It has no reply, so the link often sent a ping 500 ms later: three more packets.

`measure_sparse_traffic.py --server-count 24 --pool-count 30 --request-rate 300` reproduces those costs. All figures below are from real
processes. The host had a load of 70 to 160 on 32 vCPUs, and equal binaries differed by up to 30% in CPU time between runs, so the
versions ran at the same time on the same four CPUs. **The counts are reliable; a CPU difference below 10% is not.**

| Change | Per request, before and after | CPU time |
|---|---|---|
| Deferred watermarks without pings, and timers on shared ticks (measured only together) | Packets 13.7 to 11.4. Wake-ups of servers 10.6 to 9.5, of the gateway 5.3 to 4.4. | -12% in the sum of two pairs; -6% in three later ones, under more load |
| The scrub pauses after a pass | Wake-ups of servers 9.8 to 9.3 over 90 s, of which the first pass takes a part | -4% in one pair |
| The memory cache is freed at most every 2 s, and the CPU clock is read less often | Unchanged | -12% in the sum of two pairs; -6% in a longer one |
| The next free block of that cache is prefetched | Unchanged | Dense writes: 94 to 85 µs (medians of five; 87-101 and 77-94) |
| All of them, with the features that other changes added meanwhile | Packets 13.7 to 12.2 | -9%, -5% and -2% in 45 s; +7% in the sum of three shorter pairs |

### The watermark

| Option | Result |
|---|---|
| A longer timer | Saves nothing for a shard with one write in seconds, and retains the blocks of large writes as long. |
| A queue in the gateway's channel | A release could follow a later fence, or use the next connection. Both are new cases for the protocol. |
| **A queue in the link** (`Link::defer_frame`) | The frame keeps its order and ends with its connection, so the protocol sees only a network delay. |

The delay is 10 s divided by the number of blocks, which bounds the product of space and time. Of 371 releases a second, 6.8 packets
of their own remained. Three cases do not wait. A standby would repeat its hand-off, at three calls each. The history and the control block of
snapshots free space that a command waits for. The end of an epoch flushes the queue.

The costs: a crashed gateway leaves a longer tail to settle, one write for each shard that it used within 10 s. A release that arrives
with a read no longer joins the confirmation of its write, so it waits 250 ms for a commit, and on an idle disk takes a journal write.

### What gained nothing

- **Gossip.** Its 580 datagrams per host and second under load, against 150 at rest, were a wrong lead: 400 were the benchmark's echo probe.
- **Another allocator.** `malloc` and `free` have 10% of the samples in a cold start, probably as the first touch of cold memory. With
  50 servers that create 100 pools, in three runs:

  | Allocator | CPU ms per server | Anonymous KiB per server | Sparse requests | Dense writes |
  |---|---|---|---|---|
  | glibc | 237-272 | 3,330 | 789, 771 µs | 85 µs |
  | glibc without fast bins, with a larger thread cache | 233-255 | 3,470 | 869, 848 µs | |
  | jemalloc 5.3 | 223-252 | 4,070 | 769, 858 µs | |
  | mimalloc 2.0 | 227-254 | 4,860 | 741, 821 µs | 84 µs |

  At most 7% in one phase does not pay for a dependency and a fifth more memory. Huge pages for the heap (801, 815 µs) did not help either.
- **A first hand-off after 15 s,** to save attempts. It saves no handshake, so a standby now only skips attempts during an overload.

### What stands in the way

- **TCP's ACK of each reply.** The server's ACK rides on its reply. The gateway's leaves alone after 40 ms, and Linux offers no longer
  delay. That makes the limit 7.5 packets and not 5. Between 300 and 900 requests a second, a further request costs 5.7.
- **Cold caches.** A wake-up costs 75 to 100 µs, although a dense write needs about 12 µs of a server in all. Of the servers' samples,
  46% are in the kernel, and no function of ours has 2%. Fewer coroutine frames for a probe would not be measurable, so they remain.
- **The handshake** was not changed. Its lookups of algorithms are inside libssl 3.0, and the rest is X25519, which forward secrecy needs.
- **Dense writes** remain far from the roofline. Commits take 26% of a server, the index's leaves 12%, and `malloc` 7%. The rest is
  spread over about ten coroutine frames and three index lookups per write.

## Third attempt: counting the packets

The second full run had 11.7 packets per request, against TCP's 7.5. A packet socket counted those of 40 real servers, with one pool at 325 requests a second on about 30
of them and five pools at 5. That is 9 requests a second per server, half of the fleet's rate.

| Packets per request | Count |
|---|---|
| Tenant frames and their replies | 5.0 |
| The gateway's ACKs that leave alone | 0.8 |
| Heartbeats between servers, 3 a second each, with replies and ACKs | 1.1 |
| Gossip | 0.35 |
| Raft, managers' updates and TCP keepalive | 0.4 |

So a healthy request has no packet left to remove but its ACKs; watermarks and pings add under 0.05. The fleet on 15 machines had 8.8 per request, with the echo probe. The further 3 of the
full run were not reproduced here. They are probably reactions to its delays: hedges, pings and retransmissions.

**Rejected: keep delayed ACKs on** (e8f0921a). After one delayed ACK has left alone, Linux acknowledges every reply at once, until a request follows a reply within 40 ms. `TCP_QUICKACK`
restores the delay. We had calculated 0.4 fewer packets. It saved 0.12, or 1.5%, and doubled the ACKs that need a kernel timer. CPU time was equal: 1,017 against 1,011 µs.

CPU time did not change in this round either. At 1,000 requests a second, 60% of it is in the kernel, and half of that is in wake-ups and context switches.

## Fourth attempt: frames by kind

Real processes on a shared machine: `thousand_servers.json` with 125 servers on four CPUs, 60% writes. Variants alternated within one fleet in slices of 2 to 4 s. Commit 8b164cce has the counters and switches.

| Frames from the gateway, per request | Least | 70% utilization | No idle time | Rack dead, before the moves |
|---|---|---|---|---|
| Writes to replicas | 1.8 | 1.87 | 1.86 | 1.85 |
| Reads and probes | 0.8 | 0.83 | 0.83 | 0.82 |
| Writes to standbys | 0 | 0.005 | 0.04 | 0.11 |
| Pings and duplicates | 0 | 0.006 | 0.10 | 0.08 |
| Watermarks, inside other packets | 0 | 1.5, now 0.37 | 1.3 | 1.5 |

The excess of 3.7% is requests that cross a stripe. Traffic reports are 0.007 calls per request, by calculation. Fences and the last writer's record occur once per epoch, not per request. The gateway made 3.70 sends, against 3.6.
A read's probe is 15% of the messages, and cannot go: without a clock, only a majority shows that no other gateway has taken over.

| Change | Gain by itself |
|---|---|
| The watermark of under 16 blocks waits 2 s, so the shard's next write usually carries it | 1.39 to 0.37 frames. Servers 663 to 649 µs, the gateway unchanged. With no watermarks at all: 538 to 530 µs, and 188 to 184. |
| A config notice carries the config | Per new config and active volume, 4 calls instead of 8 (simulated) |
| A gateway's attempts to connect to a dead server slow down from 250 to 750 ms | 37 instead of about 84 attempts in 20 s (simulated). After an outage of over 5 s, the gateway notices a restart up to 0.5 s later. |

**Rejected: suspend hedges while they fail** (8b164cce). Once over 5% of a pool's requests missed the target although they could be hedged, the pool sent no early pings, duplicates or hedges for 250 ms.
We expected hedges to feed a shortage of CPU time, because a single run with a hedge delay of 250 ms had scored 0.86 instead of 0.74.

| Situation | Without suspension | With it |
|---|---|---|
| 88% utilization, at a threshold of 2%: late requests | 1.95%; 1.92% without any hedge | 2.8%, within the noise |
| No idle time: further frames per request; late requests | 0.14; 45% | 0.11; 46% |
| `full_disk_repair.json` in its collapse, simulated, at 2%: segments per request; device units; missed windows | 14.8; 4.50; 112 | 10.6; 4.49; 111 |
| Four servers that each stall 70% of the time, simulated: segments per write; late writes | 5.0; 31% | 4.0; 52% |

The limit of four median round trips already keeps the further frames at 5% on saturated processors, and the check for saturated members keeps hedges off full disks. The 23% that we saw at first came
with stalls of the shared system disk. The first second after a rack is killed or paused had 0.3% and 0% late requests, so failure detection costs no window either; the lateness starts with the moves.

**What stands in the way.** The gateway takes 165 to 200 µs per request, against 101 for a program with only the messages. Its samples are 32% sends, 10% receives and 10% `epoll`, which that program has too, and 45% user code,
in which no function has 1.5%. That is about 80 µs for code that takes under 10 µs in a dense load: the first touch of each cache line after a wake-up.
