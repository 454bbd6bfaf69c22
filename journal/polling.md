# When an event loop polls

## Problem

Waking a halted vCPU took 21% of the gateway's time under 4 x QD32 reads, and 34% under QD1 writes. Polling avoids that, but
it was off by default, because it takes a whole core and because a hundred servers may share one host. All figures are measured,
on an idle 32-core virtual machine with tmpfs.

## Policy

The first policy polled while two thirds of the gaps between inputs were below twice the limit. By calculation, with a limit of
300 µs, it would poll from 1,800 random messages per second on. The second had two conditions:

- The mean of the recent waits is below half the limit. A wake-up costs about 100 µs of CPU time here, so at 300 µs polling costs
  at most about as much as the wake-ups that it replaces.
- Yields of more than 500 µs took at most 0.5% of the time. Input preempts another thread for a sleeping loop, but not for one
  that has yielded. A CPU quota or a hypervisor that takes the CPU away stops the polling in the same way.

## Fast devices

Six servers; servers and gateway have the same limit. Means of two runs of 1 s. CPU time is that of the gateway and the servers.

| Limit | QD1 write, µs | Its CPU µs | QD1 read, µs | Its CPU µs | 4 x QD32 read, kIOPS | Its CPU µs |
|---|---|---|---|---|---|---|
| 0 | 328 | 354 | 232 | 197 | 206 | 37 |
| 300 µs | 253 | 420 | 196 | 279 | 268 | 36 |
| 2 ms | 144 | 928 | 118 | 746 | 262 | 37 |

With deep queues polling is free: 30% more reads at the same CPU time per read. At QD1 and 300 µs only the gateway polls,
because each server sees at most half of the requests.

## Slow devices

96 servers with emulated devices, 6 gateways and 88 pools with open-loop traffic for 20 s, without faults. Every run met all
latency targets.

| Variant | Runs | Gateway cores | Server cores | Wake-ups per second: gateways, servers | Longest request, ms |
|---|---|---|---|---|---|
| No polling | 2 | 4.1, 4.2 | 8.0, 8.1 | 55,000, 111,000 | 15, 17 |
| 300 µs in servers and gateways | 2 | 5.0, 5.0 | 8.7, 7.9 | 47,000, 110,000 | 26, 27 |
| No polling, one thread per gateway instead of four | 1 | 3.2 | 8.1 | 25,000, 110,000 | 23 |
| No polling, Unix sockets | 1 | 3.4 | 6.9 | 60,000, 112,000 | 16 |
| No polling, heap in huge pages | 1 | 4.2 | 7.9 | 55,000, 112,000 | 16 |

We expected the policy to stay off here. In the servers it does. But a gateway thread with a busy pool has short waits even though
each request takes a millisecond, so it polls for no gain, and the longest request was worse in both runs.

## First choice

Servers poll for 300 µs by default. Gateways do not poll, which also leaves the cores of a tenant's host to its guests.
`--busy-poll` changes either.

The choice was made without a trial on the disk, which was a mistake. There the device limits the throughput, and the final
benchmark gave 11 to 16% fewer IOPS per core than the baseline.

## Present policy

Commits 6e83657 and 3a702b3 hold these trials. CPU time is per request, and includes fio. On the disk, means of two runs of 1 s:

| Servers | Read kIOPS | CPU µs | Write kIOPS | CPU µs |
|---|---|---|---|---|
| Poll | 109 | 92 | 67 | 135 |
| Never poll | 103 | 80 | 61 | 119 |
| **Poll only without device operations in flight** | 100 | 82 | 54 | 127 |

So polling does explain the loss per core. Giving it up has a price: 6 to 19% of the IOPS on the disk. We chose the CPU time,
because servers may share a host. Why writes did worse in the third row than in the second is not known.

The threshold for the mean wait is now a sixth of the limit, 50 µs. With a gateway of two threads, servers at the old threshold
used 30 µs per read, and at 40 µs they used 16 µs, for 11% fewer reads. With four threads, thresholds of 150, 80 and 40 µs gave 278, 271
and 263 kIOPS.

A gateway now polls for a client whose requests do not overlap and follow within 500 µs. On tmpfs that takes QD1 writes from 330
to 237 µs and reads from 242 to 173 µs. The CPU time of a read rose by 6% in that trial, and by 30% against 0.1.0 in the final run.
We first polled for any peer that answers quickly, with the same gain. But a deep queue on a disk has quick answers too, and would
have paid for nothing.

[small-requests.md](small-requests.md#queue-depth-1) extends this to the servers of such a client.
