# Membership

An idle server may send about 2 KB/s in a fleet of 18,000, while `server list` must be at most 2 s old. Figures are
simulated with `fedpool_gossip_scale`, one seed each, unless they say otherwise. The current ones are in
[docs/internals/membership.md](../docs/internals/membership.md).

## Freshness

| Option | Cost (calculated) |
|---|---|
| Flat SWIM with every record everywhere | 6 MB per server, more than its whole memory budget |
| Push every change of a grant through the rack within 2 s | Up to 20 KB/s per server in a rack of 400 |
| **Gossip lazily, and probe a rack when it is listed** | Nothing when idle; 400 probes per listing |

Measured with 900 real processes in 9 racks, once, on a 32-core host with a load average above 100: `cluster up` took
4.5 s. An idle server used 0.06% of a core and 1.9 MiB of proportional memory, and was scheduled 5.7 times a second.
`server list` took 0.15 s, and 1.3 s right after a whole rack was paused.

## Silent racks

A summary takes about 60 bytes, so a datagram has room for few of 45, and a timeout on their age would have to be about a
minute. Each datagram therefore also has a 6-byte heartbeat per rack, and a server asks an overdue rack directly before it
calls it silent. Spreading "this rack is silent" as an update was rejected: an isolated server would spread it about every
rack when it returns. For the same reason, a peer's verdict that a server is down only starts a local suspicion.

Ages need a common clock. Wall clocks were rejected, because one wrong clock would make every rack overdue. The gossip
clock starts at zero and adopts the highest value that it hears.

No sample can list a silent rack of 400. Mirroring one rack on every server of the next would take about 1 KB/s each
(calculated), so only two servers in each of the next two racks do it, and only when the summary changes.

## What went wrong

| Finding | Change and result |
|---|---|
| Every sync sent the whole view both ways. In a profile of an 18,000-server start, copying records took 28% of the CPU time, and sorting for summaries 11%. | A sync covers one rack or the samples, and a rack with no silent server is not sorted. The price: summaries travel mostly in datagrams, so the last of 1,000 servers in 45 racks counts every rack exactly after 43 to 113 s (three builds) instead of 9 s. Listings do not use those counts. Sending changed summaries first should recover it, and was not tried. |
| After a partition, one server held a dead one as alive for over 60 s, in 1 of 60 seeds. Only a random sample could correct it. | A complete sample that contradicts its rack's summary starts a sync. All 60 seeds pass. |
| Connected servers contacted the join addresses with exponential backoff. Minutes after the start, the busiest server still sent 13 KB/s at 1,000 servers and 33 KB/s at 2,700. | After its first 2 s, a connected server goes straight to an interval that is proportional to the fleet: 2.1 KB/s at 1,000. |
| The fuzzer restarted the only join address, and the next listing failed on the link from before the restart. | A hedged call tries each address twice. |
| A test of two clusters failed, and we blamed a cluster identifier that was not yet durable when `cluster init` returned. | The guess was wrong: the test searched the log for an apostrophe, which the log escaped. The window did exist, and `cluster init` now waits for the save. |

At 18,000 servers in 45 racks, all were listed 1.1 s after the start. That run was stopped in its next step, after 23
minutes of CPU time with 15 GB of memory, so idle traffic at that size is inferred: a server's datagrams depend only on the
rack count and the rack size, and each of those was simulated at its full value.
