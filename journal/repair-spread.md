# Spreading a pool for a fast repair

After a simulated rack failure at 18,000 servers, full redundancy took 4.1 h. If every disk took an equal part, it would
take 10 minutes.

## Cause

A pool had 7 racks and about 128 candidates whatever its size, so a large pool filled whole servers. When one of its
racks failed, such a server was a source for 2/7 of all its data, at 40 MB/s on the oldest disks. Destinations were
chosen by free space, which is mostly on those disks too: one replica takes them 940 s.

A pool with N replicas on S servers in R racks makes each server a source for 2N / (S (R - 1)) shards. Heartbeats follow
the sum of S over all pools, and the pools that a rack failure touches follow the sum of R. For a given load on the
sources, both sums are smallest if S and R grow with the square root of N. So small pools now have 5 racks instead of 7,
which pays for about 24 racks of a 40 TB pool.

## Options

Simulated with 1,800 servers in 45 racks, 400 pools, 80% sold, one seed. The bound is 590 to 640 s.

| Each row adds to the one above | Servers per pool | Pools touched | Busiest source | Busiest destination | Full redundancy |
|---|---|---|---|---|---|
| Racks by the square root; destinations priced by the time of the copy | 40 | 52 | 3,850 s | 1,070 s | 4,140 s |
| A price on the shards that a server shares with one rack, and on two slow servers in a shard | 62 | 57 | 1,440 s | 1,300 s | 1,810 s |
| Five times the weight on the time of the copy; 16 candidates per grant | 64 | 56 | 1,230 s | 740 s | 1,435 s |
| Shards of 1% of a server instead of 2% | 91 | 70 | 950 s | 690 s | 1,215 s |

The third row was chosen, but with 8 candidates and without a second round of bids, because their connections
[overloaded real hosts](overload.md). Smaller shards gain 15% for twice the state and a quarter more pools touched.

Those savings cost time. The result takes 1,490 s at 1,000 servers and 2,225 s at 6,000, where the busiest source needs
1,940 s. Without the second round, the estimated worst repair of one server at 6,000 rose from 1,010 to 1,610 s, so
restoring it for new pools is the first thing to try.

The model changed at the same time: a new replica now copies from both sources at once, as the real one does, where it
had alternated at random. That share of the gain over 4.1 h was not measured.

## Costs

- The prices lowered the sold fraction at the first refusal to 94.8% and 94.5% of the LP bound, from 95.5% and 96.3%.
  Once the fleet is 82% sold, new pools are therefore placed without them: 95.2% and 96.0%. Those pools repair slowly.
- A pool has twice as many members, and a cold start opens more connections.

Not tried: a ledger that tracks the shards it shares with each rack over all its pools. Each pool now limits only its
own, so the sum on a server is still random.

## The candidates were the limit

A scratch model ran the production planner on 6,000 servers with synthetic bids, and copied with the benchmark's device model.
Each row gives the copy time over the bound for four racks (simulated). Rows after the first also let a bid count the
server's work as a source, which alone gave 2.3 to 4.4.

| Variant | Copy time / bound |
|---|---|
| As released | 2.4 to 4.2 |
| Four times the price of the copy time | 2.3 to 4.2 |
| A price on slow pairs that share several shards | 2.0 to 5.2 |
| A quadratic price on the shards shared with a rack | 2.7 to 3.4 |
| Shards of half the size (touches 18% of the pools, not 14%) | 2.0 to 3.0 |
| Up to 512 bids per repair | 2.1 to 3.1 |
| That, and 32 known servers per rack at the repair | 2.0 to 2.6 |
| That, and 32 known servers per rack at the **creation** | 1.7 to 1.9 |
| 32 at both, and both new prices | 1.7 to 1.9 |

The guess had been prices. But gossip holds 16 servers of each other rack and all of the own rack, so a large pool put many
replicas on the same 16. A new pool now asks each of its racks for candidates; nothing else was adopted. No variant reached
1.5: one replica occupies the slowest disk for 1.5 times the bound.

## Destinations that are also sources

With enough candidates, the time per server showed two groups at the end of a repair: the slowest disks, reading throughout,
and fast disks with about 800 s of reads and 500 s of writes. The fast ones had won their auctions before most pools had begun to
read from them. Now a bid counts what the server will supply for the racks that gossip reports silent.

Simulated with 3,000 servers, one seed and one rack. The first row gave 2.20 on a slightly earlier build, so differences below
0.2 mean little.

| Variant | 99% repaired | Copy time / bound |
|---|---|---|
| Before | 1,296 s | 2.37 |
| Bids count the source load | 1,046 s | 2.04 |
| That, and three times the price of the copy time | 1,071 s | 1.96 |
| Both, and twice the limit of candidates, fetched from the racks | 1,046 s | 1.84 |
| Both, and at creation eight times the price on slow pairs | 1,116 s | 2.05 |
| Both, and at creation three times the price on exposure (11% more members) | 1,016 s | 1.93 |
| Both, and both prices at creation | 1,026 s | 2.13 |

The source load was adopted, with twice the price: that is the price of a small fleet, so a special case went away. More
candidates cost the connections that overloaded real hosts. At 1,000 servers the time fell from 1.88 to 1.76 times
the bound, but at 6,000 it **rose** from 2.0 to 2.2, with one destination busy for 1,365 s: the change speeds up most replicas, but
not reliably the last. The last servers are now the slowest disks as sources, and the second
slowest with two new replicas. Not tried: a source that serves first the shards whose other source is slow.

## A regression at 18,000 servers

In one simulated run of version 0.3.0, redundancy took 31.6 min instead of 27, which fails the benchmark's gate. The busiest
destination worked for 1,678 s, against a mean of 251 s. The likely cause is the new price for source load together with the
doubled copy-time price, since the run with 6,000 servers got worse too. We have not run it without them.

## The choice among the sources, and uplinks

The model had fetched from every source alike, while a real replica weighted them by the square of their speed. It now shares the replica's function, with eight pending fetches.
Simulated with `scale_benchmark --servers 900 --rack-size 20`, one seed; the bound is 630 s.

| Sources | Busiest source; mean | Busiest servers | 99% repaired | Copy time / bound |
|---|---|---|---|---|
| All alike (the old model) | 1,452 s; 341 s | The slowest disks, reading | 1,331 s | 2.26 |
| By the square of their speed | 1,265 s; 252 s | The fastest disks, reading and writing | 1,531 s | 2.30 |
| **By their speed (chosen)** | 1,320 s; 306 s | Not recorded | 1,256 s | 2.02 |
| By the square, with `--uplink-gbit-s 8`, which raises the bound to 706 s | 1,303 s; 249 s | Not recorded | 1,531 s | 2.09 |

The square only moved the overload to the fast disks. It was introduced for small fleets ([repair-time](repair-time.md)), but six generated rack failures took 2.06 times their bound
with it and 2.09 without (medians). Uplinks that just carry the bound's rate add 2% to the time.

The goal of 1.5 is missed, and the busiest source still works 4.3 times as long as the mean. A replica cannot know how many other shards need its sources, and a shard with two slow
sources has no choice. A source could serve the shard with the most remaining bytes first. We did not build that, because it would delay every small repair until the large ones are as small.
