# Reaching 18,000 servers

## A simulator that is fast enough

The seeded simulator runs on one thread, and the control plane of 18,000 servers costs about 11 CPU-seconds per
simulated second. A stub for gossip would have been cheaper, but would have hidden the sample bias below. Instead
`bench/scale` runs partitions of the servers in parallel, in windows of one network latency.

That alone did not suffice: the repair of a rack takes hours of simulated time, so the copy phase runs 50 times as fast.
Under the idle scheduling class on a busy host the barriers nearly stop it; it needs cores of its own.

## Found in simulation

| Problem | Change | Simulated result |
|---|---|---|
| The manager of a 40 TB pool exchanged 1,274 messages a second while idle | Heartbeats to members every 1.6 s instead of 0.4 s | 416; mean 75 to 33 (1,000 servers) |
| The same manager used 11% of a core: each periodic report caused a pass over 1,095 shards | A pass only if a report changes state; passes spaced by shard count | 2.8%, together with the row above (busy host) |
| 4 of 4,000 pools were refused before the fleet was 80% sold. All gossip samples of a rack still held its first servers. | Resample a rack after it has grown by a quarter; the benchmark also waits 10 s longer | 0 refused |
| After a rack failure a manager sent 7.8 MB/s: each member change sent the roster to 700 members | Large rosters at most once a minute | 1.1 MB/s, together with the row above |

**Not adopted: a price on one pool's share of a server.** Repair is slow because a pool fills few servers. At 1,800
servers:

| Price per share | Servers per pool | Estimated repair of a server, mean (worst) | Loss per year |
|---|---|---|---|
| 0 | 29 | 1,942 s (11,757) | 1.7e-9 |
| 0.3 | 35 | 1,450 s (10,459) | 1.1e-9 |
| 1 | 44 | 1,148 s (7,342) | 7.6e-10 |
| 3 | 53 | 952 s (3,897) | 5.4e-10 |

The change is one line in `Planner::update_price`: add the price times the utilization planned so far. At 1 it failed the
market's packing test. It also left the simulated rack repair at 11,965 s against 12,200 s, so sources are not the only
limit. The untested guess is the destinations: free capacity sits on the slowest disks. A bid should state its pending
backfill time.

## Found on real hosts

The simulator models no connections and no CPU limit, and missed all of these. All figures are measured.

1. **An empty fleet refused a large pool** for lack of reachable racks: hundreds of simultaneous TLS handshakes exceeded
   the 400 ms bid timeout. Bids are now limited to 16 in flight.
2. **Hosts with 133 servers stayed saturated after the pools were created.** Half of 14 stack samples were in
   elliptic-curve arithmetic: the system's OpenSSL configuration preferred P-384. With X25519 first, creating 441 pools
   took 31 s instead of 80 s.
3. **Under load, hosts with 80 servers reached 40,000 connections.** The first guess was false failure alarms, so the
   silence timeout now grows with the mean round trip; the count stayed at 40,000. The cause was the layout lookup. After
   25 ms it asked seven members too, and each collected the layout from all other members. Asking members only if no
   voter answers left 5,300 connections. That rehearsal (1,200 servers on 15 hosts, three times the final load per
   pool) still saturated the hosts during the rack failure, with 98 write errors.
4. **The directory stopped at about 3,700 pools, three times.** The first guess was overload by member reports. Their
   directory calls are now limited per fleet, and the hosts were no longer saturated in the next run, which also had
   smaller pools. The second guess was the metadata capacity. Only then did we read the servers' logs, which named the
   cause: the snapshot exceeded the largest commit of a 128 MiB disk. The directory now refuses new pools before either
   limit, and the scenario uses disks of 1 GiB.
5. **The cold start at 80% sold did not settle.** One host sent 27,000 datagrams a second, against about 400 in a steady
   rehearsal. The likely loop is that late acknowledgments cause suspicions, whose bursts delay more acknowledgments.
   Bursts now draw on a budget of one round a second. That cut `cluster up` of 1,000 servers on 8 vCPUs from 25 s
   to 16 s (one run each), but also slows refutations, and has not been run at full size. Leaderless voters still
   collect layouts from all members when gateways attach.
6. **4,000 servers did not start on 8 vCPUs.** Before the burst budget, `cluster up` had started 3,400 when it timed
   out; they later idled at 35% of the host. With it, steps of 500 were not ready at 2,000. Counting a server as ready
   once it had been seen alive got to 2,500, and was not kept.

That run also had 1,571 moves in untouched pools. The guess was rebalancing onto the returned rack, and was wrong: see
[overload](overload.md). [Repair spread](repair-spread.md) continues the price on a pool's share.

## The simulator's own speed

With windows of 5 ms, the 18,000-server rack failure had not finished after 560 s on 32 cores, of which it used 11 on
average (measured). The likely limit is that a window lasts as long as its longest event, such as a pass over a pool of
1,000 shards. The latency is now 10 ms and more pools are created at once; that has not been timed on 32 cores. Until
the pools exist, gossip takes about 60% of the CPU time, mostly in merging records. A server takes 1.5 MB, so 50,000 need
more than 75 GB.

A later round brought the run to 365 s and a server to 1.2 MiB (measured). The modelled disks share equal metadata values,
the threads poll before they sleep, and the allocator is mimalloc; these were not timed separately. Of a server's memory,
about 560 KB is pool state and 330 KB gossip records, both as Protobuf objects.

## 50,000 servers

All figures are simulated.

- **Gossip had not converged after 130 CPU-minutes.** With 125 racks, six summaries per digest are too few, and each late
  summary restarted the resampling of its rack. A sample now carries its rack's summary, and the fleet is ready after 32 s. At
  18,000 servers that cut 36 s to 25 s.
- **The busiest idle server had 1,304 messages a second, and 729 at 18,000.** The guess was the directory's leader, whose
  registrations overlapped the measurement. A later measurement still gave 746, and the server had 1,945 peers: it managed
  several large pools. One join address chose every manager from its gossip samples, which hold about 1,000 servers in any
  fleet. It now asks the sampled rack for a random server: 405 at 18,000. The run of 50,000 was not repeated.
- **The manager pause at 18,000 servers first moved one replica too many** (1.018 per drained byte). The guess is that it went
  to a server whose drain started a moment later. The drains were then started together, which only hid the fault: see below.

## Drains that start one after another

With the staggered drains restored, a new figure counts what is copied onto the drained servers. Three seeds of 200 servers gave 129,
420 and 0 GB (simulated). A move chose a server a second before its drain, and a moving shard accepted no further voluntary move. So
the copy was completed and then repeated. That fits the 1.018, which is one replica, though that run itself was not repeated.

Such a move now gets a new destination at once; a repair does not, because its copy is needed. The 420 GB fell to 177 GB. The
rest was the model's: its sources, unlike real ones, still served a replica that had left the config. Corrected, it is 15 GB. The
pool's `moved_bytes` omits what a replaced destination has copied, so the benchmark prints both figures.

That seed still misses the limit of 1, with 1.0008. Its events show why: the paused manager also holds replicas, their grace
period ends within the pause, and the repair is cancelled on its return. That is intended, but the limit was left as it is.

## What was slow to settle

The idle measurement had been moved to 100 s after the creation. Counting calls by method showed that members got the pool's roster
during the placement, and again a minute later, because the placement had changed it. For a pool on 800 servers that is tens of
megabytes. A large roster now waits until the pool is placed, and at 1,000 servers no update follows. At 3,000, the busiest
server's traffic after 10 to 40 s fell from 52 to 22 KB/s. The mean stays higher at first although the calls do not, so the rest is
gossip, probably of the changed offers. The benchmark now measures from 10 s on without a gap.

The counts also showed 18 false alarms a second among 1,000 idle servers. A follower skipped a heartbeat because the leader's had
just arrived, and reported that tick as a miss.

## The busiest server

Its messages equal a third of its peers at every size, and its peers are the servers of the pools that it manages. Drawing the
benchmark's pool sizes and a random manager for each gives these maxima (calculated, 10th to 90th percentile of 20 draws):

| Servers | Calculated peers | Simulated |
|---|---|---|
| 3,000 | 820 to 1,350 | 830 |
| 6,000 | 820 to 1,110 | 901 |
| 18,000 | 880 to 1,250 | 1,200 |
| 50,000 | 1,050 to 1,490 | Not run: it needs 63 GiB |

Not adopted: a cap on a manager's heartbeat rate. At 32 a second, a restarted member of a 40 TB pool would wait up to 27 s instead
of 8 s to be noticed.
