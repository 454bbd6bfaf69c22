# Running without an operator

## Removing dead servers

Pools replace a dead server by themselves, but it stays in the gossip of its rack and in every listing, and a rebuild of a group may wait for it.

| Option | Assessment |
|---|---|
| The directory's leader removes them | Needs no further process, but a cluster-wide setting, and a scan of every pool from a server that serves block I/O. Not built |
| `server remove --silent-for`, from a timer | The gossip does not record since when a server is down. Not built |
| **`gateway run --remove-servers-after`** | Chosen. It observes the outage itself, so a restart only delays a removal. A removal changes no quorum, so a race loses nothing |

It removes nothing while any pool lacks a manager or is unavailable, because that pool's references are unknown.

## Churn

The goal was 30 days on 1,000 servers. **Only 12 hours on 160 servers were simulated,** because a modelled hour costs about a minute of processor time even there, mostly for gossip and heartbeats.
The goal would take about three days of it. `scale_benchmark --servers 160 --rack-size 16 --sold 0.6 --churn-seconds 43200 --churn-speedup 10`, one seed: 30 events an hour replace
nearly half of the servers in that time. A failure that falls into an earlier one's repair becomes a drain, so no majority is lost. The only operator is the removal policy, at two hours.

| Hours | Running servers; known ones | Servers per pool | Heap per server, with the simulator's | Raft state per server | Layouts and rosters per server |
|---|---|---|---|---|---|
| 0 | 160; 160 | 39 | 844 KiB | 71 KB | 54 KB |
| 4 | 161; 169 | 44 | 977 KiB | 88 KB | 61 KB |
| 6 | 164; 174 | 47 | 1,020 KiB | 100 KB | 65 KB |
| 8 | 166; 174 | | 1,039 KiB | 96 KB | 70 KB |
| 12 | 170; 177 | | 1,063 KiB | 99 KB | 76 KB |

The policy keeps the known dead servers below a dozen. The Raft state stops growing after six hours, as its event lists are bounded. **The rosters still grow,** by 2 KB an hour: each move may add a server to
its pool. That ends at four servers per shard, but heartbeats and the pools that a rack failure touches grow with it. It is not fixed, and the run is too short to exclude a slow leak.
A growth of the epoch records was the model's, which did not erase them.

## Durability at the customer's failure rate

Three permanent failures an hour among 18,000 servers are 1.5 per server and year, 73 times the 2% of the earlier figure. Calculated from the copysets and repair times of 900 simulated servers, 80% sold,
for independent failures. The last column multiplies by 20.

| Per year | 2%, 900 servers | 1.5 per server, 900 servers | The same, 18,000 servers |
|---|---|---|---|
| Shards that lose their majority, and need `cluster recover` | 0.0007 | 4 | 80 |
| Probability of a loss of data | 1.9e-10 | 7.4e-5 | 0.0015 |

The second row omits the time until the operator acts. Such a shard is not repaired meanwhile, and each hour of it loses the last copy with a probability of 0.00017, or **0.013 a year for a response time of one hour**.

**Correction.** That holds only while the pool has no manager. With one, the learners of the repair copy the last replica
(`LastCopyOfAShard.*`), and a recovery continues from them. The figure is an upper bound.

Copying that shard's surviving replica at once was not built. The copy must not count in any quorum, because it may lack acknowledged writes, and `cluster recover` would have to rank it against the
returning replicas. That is a new kind of member, and too large a change for the last day of a release.

## Rack repair

With uplinks of 8 Gbit/s, 900 servers repair a rack in **1.95 times** the bound, against the goal of 1.5 (simulated, one seed). The busiest source works for 1,342 s, and the mean one for 287 s.
Nothing was changed; [repair-spread](repair-spread.md) has the attempts and the obstacle.
