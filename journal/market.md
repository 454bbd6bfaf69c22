# Market: bids, prices and packing

All figures are simulated: `market_benchmark` (tests/market_model) runs the production ledger, RPC service, planner and
auction with model managers. A call takes 1 to 3 ms, a log commit 10 ms, and offers are refreshed once a second. The
store is assumed to keep 97% of a device for data.

## A bid is the ledger's state

A pool may need thousands of grants at once. A price per request would take a round trip per grant, or be wrong after
the first. So a bid carries the ledger's totals, and admission and price are pure functions of it (`market/bid.h`). The
manager applies them to its copies as it plans; the ledger applies the same admission to the award.

## Price

The test is the two tight scenarios, `rack_failure` and `busy_repair`: create their pools 8 at a time, then lose a rack.
The slowest generation has much capacity and few IOPS. The repair fits only if that generation holds the pools with few
IOPS per byte, including those created last. Cells count the replicas, over 8 seeds, that got fewer IOPS than they need;
the sweeps in rows 1 to 3 assumed 96% usable space.

| Price (x, y: capacity and IOPS utilization) | rack_failure | busy_repair |
|---|---|---|
| Convex only: x^3 and y^3 | 1,017 | 763 |
| plus the change of (x - y)^2 | 63 | 96 |
| plus 0.3 times the change of abs(x - y) | 0 | 2 |
| Convex plus the change of (x - y)^2 / (x + y), weight 0.5 | 0 | 109 |
| **The same, weight 1.5** | 0 | 0 |
| The same, weight 8 | 0 | 134 |

- The convex price alone equalizes utilization. On an empty fleet it ignores shape, and by the time it matters the IOPS
  of the slow servers are gone.
- **Wrong choice, used for a while:** the absolute term with weight 1. It packed best (99.1% of the bound, below), but
  it fills the servers of the closest shape to 100% while others are half empty. With every pool at its promise,
  attainment was 0.75, and the rebalancer moved data in a stable fleet. With the smooth term and a congestion term
  (the sixth power of the load that cannot be steered away), attainment was 1.0. That costs 3 points of packing.
- A voluntary move now needs a lower price as well as a utilization that is lower by 0.25.

Later terms, each by itself:

| Term | Reason | Effect |
|---|---|---|
| Share of a server's spare that a repair claims | Managers in a storm see the same bids | Rejections per replica 0.73 to 0.51 (rack_failure), 0.60 to 0.29 (busy_repair) |
| Bytes that the plan already sends to a server | One slow destination set the repair time | 0.74 to 0.16, and 0.40 to 0.21 |
| No shard with only slow replicas | Reads had no fast replica | Late requests in the worst window of the large 10 ms pool: 0.87% to 0.02% (with a shorter batching delay, in a shorter run) |
| A surcharge on a second slow replica too | A standby hides only one late replica | No gain in latency, and the repair no longer fit. Removed. |
| Repeated server pairs | With two copies, one slow server was the only repair source | At equal weight for all copy counts it broke the packing (23 reduced replicas), so it now falls with the copy count. Repair took 53 s against 49 s on one seed, so no gain is shown; the worst case of a single source is gone. |

## Storm policies

18,000 servers in 45 racks, 4,000 pools, 30 empty arrivals. A rack fails, and all its managers (628 at 80% sold, 827 at
90%) bid at the same instant for 20,847 and 23,240 replicas. Seed 1, before the last three terms above.
`market_benchmark storm --policy NAME --sold-fraction F`.

| Policy | 80%: rejected, released unused, calls per replica | 90%: the same |
|---|---|---|
| Everyone asks the emptiest servers | 0.88, 0, 12.6 | 1.67, 0, 60 (under the earlier price) |
| Bids that reserve | 0, 3.33, 11.4 | 0, 0.99, 16.7 |
| Sample weighted by spare resources | 0.50, 0, 8.1 | 1.70, 0, 59.9 |
| Uniform sample | 0.037, 0, 5.6 | 0.74, 0, 32.8 |
| **Uniform twice, then weighted** | 0.037, 0, 5.6 | 0.78, 0, 34.2 |

Every policy placed every replica. The round-based model that preceded the code had predicted that asking the emptiest
servers leaves most replicas unplaced. The real auction widens its sample within one attempt and asks the pool's members
too, so it only wastes messages. Weighting from the second round on raised the rejections at 90% from 0.22 to 0.87 under
the earlier price, so it now starts in the third.

With all terms, three seeds at 80% gave at most 0.001 rejections per replica, 632 to 758 affected pools, and all grants
within 0.14 s. At 90%: 0.49 rejections, 0.47 s, and no eviction. **Miss:** at 90% sold, 3 of the 4,000 pools were refused
at creation.

Repeated for 0.2.0 with seed 31; at 90% with 4,500 servers, because 18,000 did not finish in five minutes. Every policy
placed every replica, and no pool was refused. The model's ledgers offer no [read shares](read-shares.md).

| Policy | 80%, 590 managers: rejected, released unused, calls per replica | 90%, 504 managers |
|---|---|---|
| Everyone asks the emptiest servers | 0.66, 0, 10.6 | 0.62, 0, 14.8 |
| Bids that reserve | 0, 3.26, 11.3 | 0, 0.99, 16.8 |
| Sample weighted by spare resources | 0.024, 0, 5.1 | 0.48, 0, 14.1 |
| Uniform sample | 0.033, 0, 5.3 | 0.59, 0, 14.7 |
| **Uniform twice, then weighted** | 0.033, 0, 5.3 | 0.59, 0, 14.7 |

Weighting is now slightly better on this one seed, probably because the price of the copy time spreads the managers.

## Packing

`market_benchmark packing --servers 4500` offers pools until the fleet is full. The bound is the linear program with only
the two fleet-wide constraints, which is at least the optimum of the program with constraints per server and rack. At the
first refusal, three seeds had sold 95.5%, 96.3% and 96.0% of it; with the smaller pools that followed, 96.9% to 97.7%.

After the later changes to prices and sampling, four seeds gave 94.4% to 95.2% (target 95%). At the first refusal the
fastest servers, which have half of all IOPS, had sold 99% of their capacity and only 92% of their IOPS. The slope of the
smooth stranding term fades near balance, so nothing corrected the last few percent.

| Added term, on the two worst seeds | First refusal |
|---|---|
| None | 94.4%, 94.7% |
| The change of abs(x - y), weight 1, fading in above 70% of a server | 96.9%, 97.6% |
| The same above 85% | 96.3%, 96.3% |
| Only once most racks are 82% sold, weight 0.3 | 94.4%, 95.0% |
| The same, weight 1 | 96.3%, 96.3% |
| **The same, weight 1.5**, on ten fresh seeds (41 to 50) and the final code | 96.2% to 97.5% |

The second row packs best, but it changes placements at 80% sold, where the absolute term had cost attainment.

Of 100 generated fleets of 15 to 21 servers, 16 refused a pool at 76% to 80% sold. Their slowest servers have capacity
that no pool can use: by the exact linear program, each of the 16 asked for at least 93% of the optimum. So creation
still moves no replica.

## When nothing fits

The reserve is 5% of IOPS but only 2% of capacity, because the store takes 3% and `rack_failure` needs 92% of the raw
capacity. A repair escalates: latency risk; 60% of the IOPS reserve, at a surcharge; evictions; a slow server; fewer
IOPS. The reserve step was added after a fleet at 90% had spare capacity on one half of its servers and spare IOPS on the
other: no victim fit anywhere. [full-fleet-repair](full-fleet-repair.md) adds chains and exchanges.

Waiting for every bidder cost 400 ms per round with a silent rack. A round now ends shortly after half have answered, and
waits for the rest only before it reports a shortfall.

## Late awards

A tombstone per released grant would grow without bound. The ledger instead keeps, per pool, the highest (term, log
index) that it has seen, and refuses older awards. It keeps those of the last 256 former pools; beyond that, a late award
leaves a grant that the pool disowns when the server asks.
