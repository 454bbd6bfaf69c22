# Making a recovery final

A recovery continues a Raft group from a minority. It fences the servers that it knows, but the group may have moved to servers that no survivor has
heard of. Those are a majority of their own config, so they elect a leader without asking anyone. In 8 of 8 runs of a tester's script they took over.

| Option | Outcome |
|---|---|
| Skip 2^32 terms instead of 2^20 | The tester's proposal. It changes nothing: the abandoned group adopted the rebuilt term within 0.24 s, from the refusal of an append. |
| Send the `rebuild_count` of the config, and reject lower ones | A count does not tell an abandoned log from a prefix that is only behind, so it also needs the position. A recreated group starts at 0. Stamps, registrations, rosters and cluster records would each need the count. |
| Fence every server that the recovery did not know | Needs the whole fleet in the cluster record. It would also exclude the only holders of other pools, which no plan has given up. |
| **Send the skipped log positions** | Chosen. |

The candidate of a rebuild records the range from its last entry to its new term, before any message has that term. Each replica stores and sends every range,
also in its tombstone. Position alone decides who is abandoned, so an upgraded replica also rejects a sender of 0.5.0, and it adds no field to the log. No abandoned
replica adopts a rebuilt term, and so everything that is already ordered by term stays right.

An abandoned group need not meet a rebuilt voter: it can recruit other servers. Its leader therefore probes the voters of a cluster record or registration
whose term is at least 2^19 above its own.

**The data of the returning servers is not kept.** Their members are disowned like any grant of a lost commit. Kept, they would serve a gateway that has missed the
recovery, and no command could read or free them. The plan marks such a shard, and tells the operator to start unlisted servers first.

**Not covered.** Two recoveries of one group, on two sides that know nothing of each other, leave two rebuilt groups. The higher term wins when they meet.

Servers of 0.5.0 do not know the rule, and need [further measures](bugs/mixed_versions/abandoned-servers-of-the-previous-release.md).
