# Changed racks, duplicate names and the reported state

An independent check of 0.3.0 found all three on real processes. Figures are simulated unless stated.

## A changed rack

A manager took a server's rack from the first reference that it saw, and followed only changes of the address. It
readmitted a restarted server under its former rack.

| Option | Result |
|---|---|
| Store the rack on the disk and refuse another | Not built. Moving a host would need a drain, and configs that were already wrong would stay wrong. |
| Take the rack from gossip or heartbeats | Not built. Gossip may lag behind the readmission, and heartbeats of 0.3.0 carry no rack. |
| Take it from the report of the incarnation that is being admitted | Chosen. A readmission already needs that report, and 0.3.0 sends the rack in it. |

The write quorum already counted racks, so that made new writes safe: on real processes, 128 of 128 writes were in three
racks. A replica that shares a rack leaves like one on a draining server. Voters follow through the sender of each Raft
message.

I took that for the whole fix, which was wrong. With `--focus declarations`, 15 of 100 seeds discarded a copy: the standby
had been the third rack of a write, and freed it once three replicas in two racks had converged. Now neither a convergence
nor a hedge hand-off happens while replicas share a rack, and a move replaces such a replica before it completes. Then 0
of 200 seeds discarded a copy.

700 further seeds found two more stale copies of a rack. A manager's list of preferred voters kept it, which cost a voter
in 6 seeds. In 1 seed, the former rack still listed the server, so a listing now keeps one record per ID.
In 1 of 400 more, a leader chose a voter by its gossiped rack, requested it with the monitored one, and dropped it for
that rack, in an endless loop. Every candidate now has the monitored rack before the choice.

## Duplicate names

A replaced disk keeps its server's name, so a name never identified one disk. A registry of names would make each start
depend on the directory, and a check of the whole fleet costs a call to every rack. Neither covers a host that is down.

So names stay labels. An empty server exits once gossip shows a running server with its name and that server confirms it.
A server with data never exits, because after a power loss that would take copies away. Commands refuse a name that
matches hosts at different addresses, if the wrong choice could lose data, and accept IDs. The simulated operator had to
learn to follow that refusal: 5 of 100 seeds with `--focus identities` otherwise waited for a removal.

## The state without a manager

Only a manager knew its members' health, so a voter always answered "degraded". It now asks the members for their reports
and newest configs, and applies the manager's own availability rule. Only one voter does so, in a second call, because a
listing asks all six after a rack failure. That call takes up to 0.4 s. Wrong reports with `--focus lost_racks` fell from
about 30% of the seeds to 0 of 300.

Once restarted members could resume without a manager, 5 of 2,000 seeds showed the opposite error: the rule counted only
the incarnation that a config names. Counting each member that reports an active config was not enough, because a member
gets one only from a gateway's first request. An inspected member now first applies the configs that it has stored.

A pool of which no voter answers is still reported as unavailable without a check of its members.
