# Tolerating jitter

## Problem

A hedge started after half the target, for at most 5% of requests. We expected an earlier and larger one to remove most misses on a jittery
network. In 100 generated scenarios (seeds 1 to 100), the code before these changes missed 161 of 6,296 windows. Apart from noisy tenants,
nearly all misses had 1% of the packets up to 20 ms late. Commit a45b2a2 holds the variants below.

## Simulated

36 scenarios with 2,244 windows, chosen to include those misses. Costs are per request. Differences below 15 windows are noise.

| Variant | Missed windows | Device units | Bytes |
|---|---|---|---|
| Half the target, 5% | 60 | 2.08 | 16,300 |
| Measured delay from 20% of the target, 25% | 58 | 2.11 | 16,550 |
| The same, and at once for a member with a long tail | 70 | 2.10 | 16,530 |
| Every write to the standby at once | 88 | 2.42 | 20,050 |
| A second standby | 56 | 2.08 | 16,330 |

Our guess was wrong. The misses were in the seconds between a rack's failure and its repair, when the standby replaces the lost
replica and nothing is left to hedge to. A second standby does not help, because both remaining replicas are needed for the majority.
What helps is to repeat the request to the same member on a **second connection**, which the delayed packet does not block.
18 scenarios with 1,180 windows, among them all those with that jitter and no noisy tenant, which had missed about 50:

| With backup links | Missed windows | Late requests | Device units | Bytes |
|---|---|---|---|---|
| Half the target, 5% | 12 | 0.091% | 2.17 | 17,420 |
| Measured delay, 5% | 13 | 0.099% | 2.19 | 17,610 |
| Measured delay, 25% | 11 | 0.080% | 2.20 | 17,680 |
| The same from 10% of the target | 19 | 0.099% | 2.22 | 17,900 |

We kept the measured delay with 15%, for about 1% more device units and bytes; its gain is small. Duplicates now spend that budget too.
A backup link does nothing for a stalled host.

## Real machines

15 shared virtual machines with 4 vCPUs, 300 servers, round trips of about 3 ms, and tunnels that cost CPU time per packet. Five gateways ran each
variant at the same time. The figure is the late share of a gateway's 10 ms pools over that of a 3-of-4 UDP echo from its host.

| Variant | Ratios |
|---|---|
| Half the target, 5% | 2.6, 7.7, 9.2, 9.3, 20 |
| Measured delay, 25% | 2.5, 6.7, 15, 18, 20 |
| After 1 ms, unlimited | 2.0, 4.3, 6.1, 8.7, 20 |

With usual latencies near 5 ms, the measured delay equals the old one. Hedging at once is better for its own gateway, but that run had 21%
more packets, and the echo itself was late five times as often as beside 0.3.0. Steal had doubled too, so the cause is not isolated.

## Hedges on a saturated link

A tenant that saturated a simulated link within its budget got `EIO`. Every member seemed silent, so every write was hedged, and completed with
one copy still queued. That backlog grew until fences timed out. Hedges now wait four median round trips of the gateway. The prefill of
the reduced case then completes, in twice the link's time. The fix is partial: `shared_links.json` at 250 Mbit/s still fails that way for one simulated seed of three,
though not on real processes. The earlier hedge settings fail too. Passing 64 KiB writes through the gateway's bulk window changed nothing.

## Late servers

Hedges hide one bad host, and leave no protection for a second. A request's identifier now encodes its start time, so the gateway measures a
reply even after a hedge has completed the request. It compares servers with the pool's median, so a slow gateway moves nothing. The move
uses the growth auction, which risks no latency target. On the 15 noisy machines it caused 321 moves beside the 990 of a rack's repair;
whether those helped was not measured.
