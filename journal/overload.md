# Overload in a large fleet

At 80% sold, 18,000 real processes had 1,571 moves in pools that no fault had touched, and their cold start never
settled. Both reproduce cheaply. Each figure is from one run.

## Reproduction

**1,800 processes on one machine, measured.** The scenario runner now reads the causes from the event logs.

- The rack failure caused 1,270 repairs and 198 evictions. Every pool of that scenario had the same ratio of IOPS to
  capacity, so the two slow generations ran out of IOPS and the others out of capacity. By calculation the fleet could
  hold 80.0%: it was full before it lost a rack. Evictions are then correct, and are the likely cause of the 1,571
  moves. `full_fleet.json` now has pools of several shapes, like the simulation. That changes the workload, not the
  product.
- The cold start saturated 32 cores until the run was stopped after 90 s. The host had 650,000 TCP sockets. Managers
  started 1,700 moves off "unreachable" servers and 1,960 off "slow" disks, all of them healthy.

**1,800 simulated servers.** The simulator had no CPU limit and no connections. With `--host-cores 3`, 133 servers share
three cores; a message costs 150 us and a handshake 3 ms. After 57 s only 130 of 400 pools had a manager, and none was
healthy.

## The loops

Each reacts to a late answer with more work, mostly new connections. They were found by reading the code against the
connection counts, and fixed together, so their separate gains are unknown.

| Reaction to a late answer | Now, above 720 servers |
|---|---|
| A gateway whose voters did not answer in 2 s made every rack probe itself, then called every server | It retries the voters for 30 s, then searches for one pool at a time |
| Five leaderless voters each collected the layout from every member | Not in the 90 s after a restart |
| A member without a manager called all five voters | After a restart it waits 30 s for the manager's call |
| A silent peer was looked up at 16 servers | At two (at any size), after 8 s |
| A hedged listing made up to 32 servers probe one rack | Only the choice of the server is hedged (at any size) |
| Each restarted member caused a config and a synchronization | The members of a shard rejoin together |
| A process that waited for the CPU took its disk for slow | The threshold includes the lateness of its timers (at any size) |
| Silence started moves | Not in the 90 s after a restart, unless writes are blocked |

The simulated cold start then took 30 s with no move.

## What the simulation still missed

It has no tenant I/O. All figures here are measured.

1. **900 servers on 21 one-core hosts collapsed in the prefill.** Gossip rose from 86 to 600 datagrams a second per
   host. A late acknowledgment now lengthens the probe timeouts, since a dead server sends none. An auction whose bids
   mostly time out no longer widens, and the shortest grace period is 15 s.
2. **On 27 hosts the rack's repair started an overload that lasted until the load ended.** A host reached 19,000 sockets:
   nearly every auction counted as tight and tripled its sample. A gateway also pinged each late member every 50 ms, so
   its messages grew with the latency. Now one ping is outstanding, standbys go to members, and tight plans are kept.
3. **18,000 servers on 180 hosts** repaired the rack without a lasting overload. The cold start ended by itself, but
   only after 97 s, and reads timed out meanwhile. A median host reached 37,000 sockets, at 300 to 500 outgoing
   connections a second. By count, most join the replicas of a shard, nine per shard, and
   [spreading the pools](repair-spread.md) has made them more. Not tried: one link for both directions, and comparing
   digests through the manager, so that equal replicas need no link.

## The idle server

It used 0.40% of a core, nearly all for waking up: about 35 times a second, by count of its timers and messages.

- A link woke 500 ms after each call, only to find itself idle. The end of the call now moves that timer.
- Periodic timers count from one origin per process, and share their wake-ups.
- All four followers sent the leader 2.5 heartbeats a second. Now one does, and tells the others of a miss. Longer
  intervals for all would have delayed every election.
- Members get a heartbeat every 8 s instead of 1.6 s, and gossip runs at half the rate.

Simulated at 18,000 servers, idle messages fell from 35 to 17 a second, although a pool has twice as many members.
Small fleets keep the short timeouts: their pools share the same few server pairs, so they would gain little.

## The second round: counting calls by method

The run of 18,000 servers still had 186 elections in untouched pools, grants after 15.6 s and a cold start of 97 s. Its logs
showed 120 TCP segments per opened connection in the cold start, so handshakes alone were the wrong guess.

The reproduction was 900 real servers in 22 network namespaces on 5 cores. A relay between them added 3 ms per round trip
and made every link use TLS, and a temporary patch counted the calls by method. Per server, that is about a third of the
packet rate that the real hosts sustain. Each row is one measured run, and includes the changes of those above it.

| Run | Leading calls in the worst 10 s | Outcome | Changed afterwards |
|---|---|---|---|
| 1 | 170,000 member reports, 148,000 failed connections, 126,000 link pings | Collapse in the prefill | Members wait for their manager's call. Link timeouts follow the handshake time, and one ping is outstanding. The silence timeout follows the peak round trip, not the mean. No usage polls |
| 2 | 159,000 config searches, 90,000 failed connections, 46,000 traffic reports | Collapse after a 3 s pause of two servers | Gateways skip members that do not answer, and send one late report at a time |
| 3 | 93,000 layout parts | Collapse after the first kill | A voter answers an attached gateway from its own state |
| 4 | 23,000 member reports, 14,000 leader searches, 9,700 hedge confirmations | Saturated until it was stopped, 40 s after the load | Backoff for hand-offs, registrations and directory lookups |

The load of that setup exceeds its capacity, and it was not run again with faults. The next run, on 22 real hosts, met every
target but attainment. There, the pools all ended their grace period within 8 s: the median host went from 25% to 66% busy,
and 24% of the requests of the 25 ms pools were late for 10 s. Each pool now adds 0 to 20 s. At full size, where a rack is half
as large a part of the fleet, the worst 10 s had 37% and 0.6%.

That delay has a cost. In the full run it also applied to a server that had died 24 s before the rack, and one shard with
a replica on each had no majority until the rack returned. It now applies only if several of a pool's servers are silent.

### Digests through the manager

After a cold start, each replica contacted the three other members of its shard, almost always to find them equal.

| Option | Assessment |
|---|---|
| Use a link in both directions | Saves a third of these connections at most, and changes how one-way partitions and clones are detected. Not built |
| Synchronize on demand, the rest slowly | Helps only while few shards are read. Not built |
| Members return digests with the config's delivery; the manager compares them | Chosen. Shards that differ synchronize as before, one commit later |

The cold start of 18,000 servers then opened about 7,900 connections per host instead of 25,000, and took 24 s instead of
97 s, on 4 vCPUs per host instead of 3. The planted bug `pool.ignore_digests` is caught by seed 145.

Not tried: heartbeats to members every 16 s. They are now most of an idle fleet's packets, but a silent member would
be noticed 8 s later.

## One estimator

Each round above had added its own measure of overload. There were four statistics in three files: a mean of handshakes and
pings for links, a mean or a peak of heartbeats for silence, and a median for hedged calls. A gateway that served one pool fed
the median only with its manager's answers, so one slow manager delayed its fences on healthy servers.

| Option, compared on paper | Assessment |
|---|---|
| The peak for everything | One resumed server would stretch a small fleet's 1.2 s timeout to 17 s |
| The median for everything | It needs 12 late samples to saturate. Run 1 above collapsed with a mean that slow |
| The median of the latest sample of each peer | A returning rack supplies most recent samples of a gateway at once |
| One stream of samples, with a median and a peak | Chosen. Only the heartbeats of a large fleet use the peak |

The median rises only if a late sample comes from another peer than the last one that raised it. Two slow managers of a gateway
with two pools still raise it. Pings are no samples any more: they go only to peers that are already silent. Link timeouts keep
their upper limits, but reach them after 12 slow handshakes instead of 4. This has not been run on overloaded real hosts.

The 20 values that depend on the fleet's size are now one table, `membership/fleet_policy.h`. Deriving them continuously from the
size was rejected, because only the two ends have been measured. Branches remain where a large fleet does something else, not
the same thing more slowly: placement, leader heartbeats, and the searches for a manager or a pool.

## The load of the full run

`full_fleet.json` became lighter each time the hosts were saturated. Its limits were never loosened.

| Commit | Requests a second | Data | Other changes |
|---|---|---|---|
| b1b0cfa | 137,600 | 38 GiB | |
| 5769164 | 137,600 | 10.5 GiB | |
| aa4212e | 45,900 | 10.5 GiB | |
| 51ec899 | 34,400 | 10.5 GiB | 20% sold |
| c69dee7 | 17,200 | 10.5 GiB | 80% sold again, with pools of several shapes. A partition replaces the pause of the rack |
| 430442c | 17,200 | 6.2 GiB | 130 s, from 150 s at first |
| 1be9913 | 8,600 | 6.2 GiB | |

So a comparison of two runs across these commits does not show a gain of the product alone. In the last run, the runner also
repeated failed commands for 120 s, and did not count them. It no longer repeats any.
