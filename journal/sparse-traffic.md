# The cost of sparse traffic

The goal was half of the CPU time and packets per request, with encryption. **Neither was reduced.**

`bench/measure_sparse_traffic.py` sends 2,000 requests of 4 KiB a second, half of them writes, to 24 real servers with emulated disks over
loopback. Three alternating runs on a shared virtual machine with 32 vCPUs:

| Per request | 0.3.0 | This round, with all its changes |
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
