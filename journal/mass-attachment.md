# A mass attachment on busy processors

On 600 real servers of 0.4.1 that shared nine cores, 3,000 attachments in 15 s saturated the processors until the load was paused
after 90 s. There were 437 I/O errors, 40 failed connections and 81 moves off healthy servers. Once attached, the same load ran
without errors.

## Reproduction

120 real servers in 10 racks and 20 or 30 gateways share **one** core, with TLS on every link. Half of the volumes are in a pool with
489 shards on all servers, and the others in 15 small pools. They attach within 5 s, and each then sends 0.3 requests a second. In some
runs all servers are then killed and restarted. Compilers used the same core, so each row is one run under unequal noise.

| Build, each with the changes above it | Volumes | Handshakes that timed out | I/O errors | Failed attachments | Moves |
|---|---|---|---|---|---|
| Before | 600 | Not counted | 3 | 0 | 16 |
| [Layouts collected only after an election](control-cost.md), two runs | 600 | 2,466 in the second | 6, 2 | 0 | 5, 0 |
| Handshake timeout grows with the median round trip; with a cold start | 600 | 2,230 | 4 | 0 | 0 |
| The caller waits 20 s for every handshake | 600 | 238 | 0 | 53 | 0 |
| Attachments wait for a late manager; narrow volumes; with a cold start | 600 | Not counted | 0 | 0 | 0 |
| Narrow volumes alone; with a cold start | 1,000 | Not counted | 58 | 0 | 9 |
| All of the above; with a cold start | 1,000 | Not counted | 0 | 0 | 4 |
| Links and heartbeats adapt to one late peer; with a cold start | 1,000 | Not counted | 0 | 0 | 12 |
| The same with 0.4 requests a second, and the cold start before all have attached | 1,000 | Not counted | 11 | 17 | 0 |
| The final build, with a load average above 100; with a cold start | 1,000 | Not counted | 4, all in the cold start | 0 | 0 |

The last of 1,000 volumes attached after 50 to 80 s, and after 50 s before. **The goal of no error and no move is not always met** at this
overload. The 12 moves were all off one server, 50 s after the cold start; their cause was not found. A request still fails if two members of
its shard answer nothing for 25 s.

## The loops

The first guess, layout collection, was a minor cause. The second, that timeouts only had to follow the
[median round trip](overload.md#one-estimator), was wrong too. The kernel gives each process an equal share, so the few busy servers, which are
the manager and voters of the large pool, lag by 5 to 25 s while the median server answers at once. Their callers see no overload.

| Reaction to one late peer | Now |
|---|---|
| A handshake was abandoned after 5 s and repeated. The peer still computed each, and so never finished one in time | The caller waits 20 s |
| A new link closed after 3 s of silence, before its first answer | A slow handshake or two such timeouts extend that, for as long as pings stay slow |
| A heartbeat that took over 2 s counted as none | It counts, and explains a further silence of five times its round trip |
| A gateway abandoned the manager's layout 50 ms after a follower's, and asked again. Then the followers called every member: 843 new links | An overloaded follower that has a manager declines, and the gateway waits for the manager |
| A member whose report was late asked all voters: 601 new links | It tries the manager four times |
| False suspicions made racks synchronize their membership: 574 new links | Those links count against the connection budget |

The manager's confirmation of a lookup, the collection and a write that a member does not complete also had fixed timeouts.

## Simulated

`tests/simulation/tests/mass_attachment_test.cc` delays each event loop iteration of every server by 0.5 to 2 s. Attachments failed from 1 s on, and
now succeed without a move. Its cold start passed before too. The simulator charges nothing for a handshake, so only real processes show the first loop.

A rack that suddenly lags by 3 s keeps its replicas now, in 12 of 12 seeds. From 3.5 s on it loses some in all 12: its links close before
the first answer, and until a new one has an answer, it looks like a paused rack.

## A tenth of the fleet

Real processes at 7c270a41 on 45 shared machines with 4 vCPUs (`bench/fleet --attached-volume-count 20000`): 1,800 servers and 400 pools. One run. Every volume connects at once, and
writes and verifies a block in each of 16 stripes. **The target of 60 s without an error or a move is missed:** half were done after 24 s, 90% after 55 s and the last after 86 s.
58 handshakes were refused, 30 to 60 s after the start. There were 70 moves and 13 elections, and no wrong block. The processors were 86% busy, including 11% of steal.

Most pools' last move was off one of five servers that managed a pool on 400 to 700 servers, and four of the widest pools elected a new manager. So the likely limit is the single event loop of such a manager,
which every gateway with a volume of its pool connects to and asks for the layout. It was not profiled. The late datagrams of [slow hosts](slow-hosts.md) did not prevent these moves.
Not tried: letting the followers answer a layout request after a confirmation by the manager, which would divide that work by six.
