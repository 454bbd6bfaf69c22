# One slow host in a large fleet

## Problem

In [the second full run](full-size-run.md), about 20 of 225 machines queued packets for seconds, and pools that no fault had touched started 5,392 moves.
By each pool's last move, 3,863 were evacuations of a server that "keeps answering the gateways late", and 1,529 were repairs of an "unreachable" one.
We had expected only the second kind. `fedpool_congestion --fault slow_host` shows only that one, because its managers count as overloaded and evacuate nothing.

## Evacuations

A server that was late for 15 s was evacuated. A slow disk is reported by its own server, so this lateness comes from the link or the processors, which all servers of the host share.

| Option | Assessment |
|---|---|
| No evacuation while the manager's heartbeats are late too | A host that delays 10% of its packets answers most heartbeats in time. Not built |
| A longer time for every server | A single lossy port would cost its pools minutes of their p99. Not built |
| **15 s for each server of the host, up to 10 minutes** | Chosen. The wait grows with the cost of the evacuation. A member that blocks writes still leaves after 15 s |

## Repairs

A link closes after 3 s of silence, and a connection attempt ends after 2 s. Behind a longer queue, no late heartbeat could show that the server runs.
Moves in `fedpool_congestion --fault slow_host`, simulated, one run each. Each row adds to the one above.

| Change | Half the rate, seed 2 (queue of 5 to 9 s) | A third (10 to 17 s) | A quarter (20 to 37 s) |
|---|---|---|---|
| Before | 91 | 101 | 184 |
| A datagram to each silent peer every 3.2 s; a late acknowledgment explains the further silence | 66 | 83 | 180 |
| Fewer datagrams, which had been 8% of the slow host's packets | 33 | 68 | Not run |
| The acknowledgment also explains the past silence; a large fleet waits up to 20 s for the first one | 0 | 1 | 65 |

The datagram alone gained little, because most moves started before any acknowledgment could return. No protocol can tell a queue of 7 s from a dead host in 5 s.
The 20 s matter only for pools with less than 15 GiB on the server, and do not apply if connections are refused, or a gateway reports blocked writes.
Explained silence counts a twentieth, so a host that stays slow is still repaired.

## Status queries

Each batch of 32 pools went to one relay, to two after 300 ms, to four after 600 ms, and so on. One silent manager delays every relay by 1.5 s, so
each batch reached up to 32 relays, and each of those connected to all 32 managers (by reading the code). Now a cheap call finds a responsive relay, and there is one substitute.
A follower asks the members after 500 ms instead of 900 ms, while the manager may still answer. A listing of 200 pools in a rack failure takes 1.0 s (simulated).

## Volume creations

Every creation caused two calls to each member, and a scan of all shards. Those calls delayed the next commit, so they never covered more than one.
While further changes wait for the log, the catalog is now delivered at most once in 0.5 ms per member. 32 concurrent creations take fewer than 4 rounds of
calls, where the test had permitted 28 (simulated). The allocation still scans the shards: 3 ms per creation for 1,358 shards on a busy host, measured.

## What stands in the way

- **The slow host still delays the others' requests.** In this model it is an eighth of the fleet, so half of the shards have a member on it. The other hosts'
  packets rise from 420 to 620 a second. Raft messages quadruple, and each new config costs a synchronization, a fence and a seal. Gateways keep sending it every write.
- A queue above 20 s that builds up at once still starts moves, and requests of the gateways on that host fail.

## On real machines

One rehearsal at 7c270a41, with 1,800 servers on 45 machines, had no move in an untouched pool and no I/O error. During its rack failure, `cluster status` took at most 0.9 s, `pool list` 1.6 s and `/metrics` 0.8 s.
Its machines had half as many servers each as those of the full run, so it does not show the gain by itself.
