# One cached status per gateway

## Problem

Each scrape, each `GET` of `/cluster` or `/pools`, and each open dashboard once a second asked the directory and every manager. With
4,000 pools, the dashboard also fetched the members and volumes of all of them, 39 MB a refresh. While no voter of the directory
answered, each request waited 8 s or more for an election and failed, so the dashboard and the metrics lost every pool.

## Options

| Option | Outcome |
|---|---|
| Poll in the background | Loads every manager from every gateway while nobody is looking. |
| Reuse a result for a fixed 1 s | A small cluster, which needs no cache, would hide a change made through the command line. A large one would be queried without a pause. |
| Reuse it for a multiple of its query's duration | An outage makes queries slow, so the status would be oldest when it matters most. |
| **Reuse it for 1 ms per pool or 0.25 ms per server** | Bounds the rate of queries at every size. Small clusters stay current, and concurrent requests share one query. |
| One cache with every detail | A scrape would transfer the members and volumes, which it does not use. So summaries have a cache of their own, and the full one is filled only on demand. |
| A default page size | Would truncate the lists of existing programs without an error. `limit` and `summary` are optional. |

A request waits 1 s for a new result and then takes the previous one, unless that arrived over 8 s ago. Without that bound, each scrape
in an outage would report the state at the previous scrape. The list of pools has no such bound, but is marked as outdated.

A change through the gateway invalidates the caches, including a query in progress, so that a program reads its own changes.

The first version had every listing confirm the managers, which only the Prometheus counters need. That adds up to ten messages per pool to
the two of the query, so the command line no longer does it.

## Sizes and times

Synthetic documents of 18,000 servers and 4,000 pools, each with 100 members and 50 volumes. CPU time to format one, the range of three runs:

| Document | Size | Time |
|---|---:|---:|
| `/cluster`, which the dashboard used | 38.7 MB | 685 to 1,109 ms |
| `/cluster?summary=true`, which it uses | 1.6 MB | 73 to 75 ms |
| `/pools?limit=100` | 1.0 MB | 13 to 14 ms |
| `/servers` | 7.7 MB | 112 to 114 ms |
| `/metrics` | 10.8 MB | 199 to 223 ms |
| `/metrics/servers` | 14.0 MB | 329 to 339 ms |
| `cluster status`; `pool list` | 2 kB; 0.4 MB | 1 ms; 4 ms |

Real processes, under overload: 60 servers with 3,488 pools shared three cores with a compilation, on a host with a load average above 100.
Scrapes took 8.4 s without a cached status and then 1.6 and 1.9 s, and the managers of only 444 pools were confirmed in time, so
the other pools' counters were omitted. `cluster status` took 4 to 8 s, still with the confirmations. The collection from 4,000 managers
on separate hosts has not been measured; [pool-listing.md](pool-listing.md) has the nearest figures.
