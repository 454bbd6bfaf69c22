# The gateway's request path

## Problem

One volume uses one gateway thread, which limited its rate. A read passed 13 coroutine frames and read the clock 32 times; a write 11 and 54.
In a profile of reads at queue depth 128, our code took 31%, the clock 10%, TLS 15% and the kernel 37%.

## Choices

| Question | Options | Choice |
|---|---|---|
| Quorum rules | A fast path beside the coroutines, as in the [prototype](speed-prototypes.md); or one state machine | `QuorumRead` and `QuorumWrite` are state machines, which the settlement and the simulator use too. A reply advances them at once. A closed link or the end of an epoch posts the step, because those iterate over the operations. |
| Admission | Nested coroutines; or stages that return a task only if they must wait | `Admission`. It holds the pool's queues and the deadline rules of write outages. |
| Timeouts | A tree insertion per request and reply; or a FIFO queue | One queue per pool, with its shortest hedge delay. Only a slower operation starts a timer. |
| Finding a request | A hash map and a list; or a table | A table indexed by the low bits of the identifier, which skips numbers whose slots are in use. |
| Clock | Cached in every thread, or in gateways only | Gateways only, for at most 256 uses. A server's callback can block, and a timeout that it then started would end early. |

Coroutines remain for the order within a shard: a read has 7 frames and a write 6, from the thread's free lists. With their allocation, they take about 11% of a read's time.
The lock, the throttle, the tail and the check of the connection are still separate waits, and each extends the deadline by its own rule.

## Results

Real processes: one volume over NBD, 6 servers on tmpfs, encrypted, random 4 KiB requests at queue depth 128. The host had 32 cores and a load of 50 to 220,
so no gateway was saturated and the rates mean little. Cells are the gateway's CPU µs per request, as the median (range) of three to six alternating runs. Compare only within a row.

| Change | Read: before; after | Write: before; after |
|---|---|---|
| State machines, admission, queue, table and clock, with OpenSSL's records | 12.3 (11.9-12.4); 10.3 (9.6-10.6) | 18.7 (17.2-24.5); 18.7 (15.4-22.0) |
| The cached clock alone, in the final code | 9.6 (9.0-9.8); 8.2 (8.0-8.5) | 18.1 (16.0-19.0); 17.9 (14.6-19.9) |
| All, with the own TLS record layer | 12.4 (11.4-13.1); 8.2 (8.0-8.5) | 24.8 (23.9-27.2); 17.9 (14.6-19.9) |
| Rejected: one frame less per read (e5c0b7f) | 8.2 (8.0-9.2); 8.4 (7.9-9.5) | |
| Rejected: send on a sixth of the links per iteration, not a third | 8.4 (7.9-9.5); 8.0 (7.9-8.3) | 17.7 (16.3-18.5); 17.8 (16.8-18.5) |

So the clock explains most of the measured gain, and the state machines' own gain is within the noise. We had expected the frames to cost more. The kernel now takes half
of the time, mostly to send and to wake the receivers, and our code has no function above 4%. The target of twice the rate is not shown.

## Trims

Random trims shared one probe of the range that spanned them all, to which each of four members answered with 1,024 extents.

| Option | Assessment |
|---|---|
| The member skips the tombstone, in one round trip | Members that lack a failed write would skip it while its holder is absent, and the write could appear later. Not built. |
| The gateway remembers written regions | It helps only trims that return to a region, as in the benchmark. Not built. |
| **Share a probe only among dense requests, and ask one replica first** | Chosen. It needs no new safety argument: a tombstone is always safe, and its omission still takes every member. Unwritten blocks cost one more round trip. |

Trims of written blocks went from 13 (11-16) to 29 (26-55) thousand a second, and from 49 to 15 µs.

## Sector writes

Sequential writes of 512 bytes each waited for the block's lock, read the block and wrote it. Now the holder of the lock adds the queued writes that directly follow it, just
before it sends. They must have its origin, so that its check of the connection covers them. Only disjoint ones are merged: two overlapping writes can replace a third together, which
the simulator's check of acknowledged writes rejects.

| Design | Result |
|---|---|
| Merged writes leave the queue, and share the first one's result (dc537bc5) | **Withdrawn.** In default seed 70002916, a cancelled write took effect after a later read, because only the cancellation of the first one ended the epoch. |
| The same, but each cancellation ends the epoch (553147fa) | No wrong answer in 1,700 seeds. In one, the first write was cancelled, and the others failed with it although the cluster was healthy. |
| Merge in the NBD and vhost-user front ends | Not built. It merges only what arrives together, unless it holds requests back, which needs a second queue with its own order. |
| **Merged writes stay in the queue, and the attempt counts as their own** (`MergeableWrite`) | Chosen. If it is not committed, each continues as any write that may be stored. So no result is shared, and timeouts need no exception. |

The default workload merges 0.5 writes per seed, too few to show such bugs. With 80% of the writes changed to single sectors of one block, as the focus `sector_writes` now does, 1,850 seeds of six focuses
merged 31,000 writes without a failure. So did 450 more with clones and snapshots.

Real processes on a loaded host, sequential writes of 512 bytes at queue depth 32, three alternating runs: from 12.6 (11.8-13.4) to 58.7 (55.6-65.3) thousand a second, and from 87 to 17 CPU µs in the gateway and the servers.
