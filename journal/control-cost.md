# Control paths that grew with the pool, the fleet or the cluster's age

Version 0.4.1 ran as 600 real processes with sparse disks of 500 GB to 15 TB: 132 pools, two of them of 40 TB, and 3,000
volumes attached through 100 gateways, all on nine busy cores. Placement worked at those sizes. The paths below did not.
Their tests are in `tests/simulation/tests/control_cost_test.cc`.

## Deleted volumes

A member kept its state for every volume that a gateway had ever fenced. A 40 TB pool with 10,000 short-lived volumes a day
would have leaked 16 GB a day over its servers (calculated).

| Bytes per deleted volume and shard, over its four members | Before | After |
|---|---|---|
| Real processes, 800 volumes on 51 shards | 1,400 | 28 |
| Simulated, heap | 1,357 | under 350 |

Erasing the state in `delete_volume()`, the first idea, misses most of it: the reclaim visits only volumes with stored blocks,
and a volume that was only read has none. It would also leave fences and synchronizations with dangling references. So the state is
shared, tasks hold it across their suspension points, and each deletion drops the state of all deleted volumes.

## Layout collection and the roster

Every member stores the roster, which names all members, so that any reachable one leads to every shard. Three paths moved
that list once per member:

- A lookup that reached a voter without a leader made it call every member, and each returned the whole roster.
- `volume delete` used the same call to find a silent majority.
- Each new manager, and each change of the voters, sent it to every member.

In the run of 600 servers, killing a 40 TB pool's manager added about 1,000 descriptors on each of five voters, and parsing
rosters led the handlers' profile during a mass attachment.

| Option | Assessment |
|---|---|
| Each member stores only 32 others, and the collector follows the references | Linear without a new protocol. Rejected: with under 15% of a pool reachable, a gateway could miss a shard that has a majority |
| A member returns its roster if it is newer than the caller's | A caller with an old roster, such as a restarted one, still gets it from everyone |
| Collect only the shards of the request | The members of a moved shard are unknown until somebody names them |
| Members return a digest, and one of them supplies each distinct list | Chosen. It merges exactly what was merged before, and costs a round trip if the caller lacks a list |

The manager now publishes one list for all members, in a large pool at most once a minute, where each member had its own timer.
So few lists are distinct, and a member with the previous one gets only the difference. Each still rewrites its copy on disk.

A gateway never used a collected layout in the first 2 s without a manager, but its polls caused one collection after another.
It now accepts one server's own state until its lookups of the pool have found no manager for the time of an election.

| One failover with an attachment, bytes that callers receive; real processes | 49 members | 299 members |
|---|---|---|
| Before | 4.6 MB | 25 MB |
| After | 0.2 MB | 0.2 MB |

That gain is from the wait alone, because the failover collects nothing any more. The digests, simulated, in bytes that all servers
send per member, including idle traffic:

| Operation | Before, on 48 and 192 servers | After |
|---|---|---|
| `volume delete` | 4,649 and 17,532 | 2,443 and 1,990 |
| An attachment without a quorum of voters, both changes | 102,379 and 117,477 | 68,069 and 39,732 |
| A change of the voters | 25,245 and 21,922 | 19,143 and 11,210 |

## Confirmed changes

`volume create` took 0.35 s alone on 599 members, and up to 8 s with eight at once. The guess that it also returned rosters was wrong:
its responses are empty. Each waiting call parsed the member's catalog again after every change of any pool, which it no longer
does. Concurrent changes now share one call per member: 32 simulated creations made 613 calls instead of 896. On real
processes, 600 creations with eight at once showed no gain (16 s before, 18 s after, one run each on a busy machine).

A change still costs one update and one confirmation per member, because every majority of every shard must have it.

## Gateway credentials

`gateway credential` called every server twice: 0.8 s on 600 servers, and 7 s with a silent rack. For 5,000 gateways on 18,000
servers that is 90 million handshakes, again in each rotation of the secret (calculated). The rotation's own check calls one server per rack.

The calls only kept the command from [returning a revoked credential](bugs/credentials/revoked-gateway-credential-issued.md). No server
needs the new generation to admit it, and a revocation already [covers generations that it cannot see](bugs/credentials/gateway-revoke-misses-newer-credential.md).
So the command now asks the voters of the directory, and gossip spreads a readmission: at most 8 connections instead of one per
server (simulated, 16 and 64 servers). It uses their gossip state, not the Raft log, because a revocation must work without a quorum.
`gateway revoke` still calls every server, since it promises that their links are closed when it returns.

## Pool credentials

A pool could have 256 credentials, too few for one per guest. They were part of the pool's header, and so of every command, every
update of a member and every layout that a gateway fetched.

| Option | Assessment |
|---|---|
| Derive each key from a seed of the pool, and store only revocations | The first plan. Rejected: a gateway needs the seed, so a compromised one could make keys for labels that were never issued, and revoking every credential would not lock it out. Revocations also grow with the pool's age, and `credential list` needs the labels anyway |
| Raise the limit | 20,000 would add about 1.2 MB to each of those messages |
| One catalog record per credential, as for volumes | Chosen. A change sends one record, and a gateway fetches only the identities that connect to it |

Issuing, looking up and revoking a credential now costs the same traffic among 50 and 2,000 (simulated). The limit is 20,000, like that of
volumes. A header of release 0.4.1 replaces the whole list when it is applied, so old logs replay with their revocations.

A gateway used to keep the newest list, which no stale answer could undo. It now keeps only the revision of the latest revocation, and
admits no new connection on the strength of an older layout.

## Removed servers

A joining server merged all removed servers in one event loop step: 0.03 to 0.6 s for 87,600, one year at ten an hour, and up to 2.7 s
for five years (a real microbenchmark). A response now ends after about 2,000, and the caller asks again. That also bounds the message
and the peer's step, which yielding within one merge would not. Each response starts at a random bucket, because a bucket also differs
if only the caller has some server.

## `cluster recover` still asks every server

Lost voters may have moved a shard or the group to any server, and the survivors cannot name it. A list of holders in the directory
would be outdated in exactly that case, unless every move waited for the directory. The command is rare and makes one call per server.
