# Repair on shared links

## Problem

The shaper protected disks only. In `shared_links.json`, a rack's disks are four times as fast as its link. Once the simulation had link rates,
47% of all requests were late during the repair at 500 Mbit/s, bystanders included. Commit a45b2a2 holds the variants of the second design.

## Simulated

One seed each. *Ratio* is the repair time over the bound that idle disks and links set; the goal is 1.5.

| Design, at 500 Mbit/s | Late in the repair's window | Ratio |
|---|---|---|
| No pacing | 57% | 2.4 |
| Declared rate of 2 MiB/s per receiver | 0% | over 5 |
| Declared 5 MiB/s per receiver | 3.3% | 2.6 |
| Declared 4 MiB/s per sender and per receiver | 0.005% | 3.9 |
| The receiver paces by each fetch's round trip less its handler's time | 0.08% | 2.5 |
| **Sender and receiver each pace by pings** | 0.02% | 2.4 |
| The same with a target of 1 ms instead of 0.5 | 0.3% | 2.5 |
| With a quarter of a single probe's delay counting | 0.03% | 2.7 |
| With that and an additive increase | 0.17% | 2.5 |
| The final constants, three seeds | 0.04%, 0.11%, 0.11% | 2.5, 2.8, 3.2 |

A declared rate must fit the busiest link and its tenants. The 2 MiB/s that were too slow at 500 Mbit/s made 95% of requests late at 250.
With the first delay-based design, a congested source link supplied only one in eleven of a receiver's samples: at 250 Mbit/s it left 7.8% late, and
the second 3.2%. Pings also work with servers of 0.3.0. The first design was not kept as a commit.

No design reached 1.5, not even the unpaced one. The bound assumes an even load on all links, and placement does not consider them.
With unlimited links, pacing changed the ratio from 1.48 to 1.54.

## Noise that is not ours

On virtual machines, pings queue for 1 to 2 ms without any repair, which would hold the rate at its minimum. So the target doubles while the rate is there.
That has two faults. A pacer that others have pushed to the minimum escalates too. And on real processes, targets that a saturating prefill had
raised tenfold were still raised when the repair began; an idle pacer now forgets them. With that change and the final constants, the real
500 Mbit/s run went from 0.946 to 1.0, in one run each.

## Real machines

`capped_machines.json` on 15 shared virtual machines with 8 vCPUs, in this order. The echo is a 3-of-4 UDP probe without a disk.

| | Paced | 0.3.0 | Paced |
|---|---|---|---|
| Late in the worst window, 40 ms pools | 0.13% | 33% | 1.9% |
| The same, 10 ms pools | 4.0% | 50% | 24% |
| Echo above 10 ms before the fault, mean of the hosts | 0.4% | | 1.2% |
| Longest request | 102 ms | 5.6 s | 263 ms |
| Attainment | 0.83 | 0.68 | 0.65 |
| Redundant after | 45 s | 18 s | over 50 s |

In the last run, one host's echo was late half of the time. With 4 vCPUs and half the data, the tunnels' CPU time was the limit, and pacing gained nothing: 15% against 18% late,
for 29 s against 11. There the repair's start alone opened up to 200 TLS connections a second per host.

## What remains

**On a noisy network, repair is three or more times slower than the links allow.** The rate settles near the minimum, because the target rises only there. In 200 unseen
simulated scenarios, this round's changes together cut the missed windows from 185 to 33 of 12,648, but raised the median ratio from 1.34 to 1.64, and the
worst from 1.85 to 5.65. A noise level measured before the repair would separate the two causes of delay; we did not build it.

At 250 Mbit/s, the three copies of one 64 KiB write occupy a gateway's link for 6 ms, and 10 ms pools miss before any fault. That needs
a deadline order on the gateway's link; see [link rates](link-rates.md).
