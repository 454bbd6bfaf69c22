# The last tenth of `thousand_servers`

## Problem

With [grouped host records](host-record-group-sync.md) and [paced configs](config-pacing.md), `thousand_servers` scored 0.93, 0.97 and 0.96, and was healthy never, after 43 s and after 54 s.
The host has 4.4 idle cores of 32 before the failure and 2 to 3 during the repair, so any burst makes requests late. All figures are **measured on real processes** on a quiet 32-core EPYC
virtual machine, unless marked.

**A burst every 10 s.** The worst seconds of five runs in six were the 33rd and the 43rd of the load, with up to 32% late requests. We first blamed the auctions and gossip's verdict on the rack, which
come at those times. But the 23rd and 53rd seconds had small peaks too. Each gateway session sends a batch of usage counts 10 s after its first request, and each batch is a Raft commit. Sessions that start
together, as they do after the restart of a gateway, therefore commit together for good. The SLO windows of all pools also end together, by the wall clock, and were committed within 3 s.

**Cold wake-ups.** A server runs for about 50 µs at a time, and finds neither its code, its data nor its page tables in the caches. A profile of the whole fleet at 8% of the rate (a shared machine) gave
4.5% of the samples to the timer tree, and 2% to `allocate_cached`, whose cache an idle thread freed every 2 s.

## Options

| Option | Result | Decision |
|---|---|---|
| The first usage batch comes at a random time within 10 s. In a large fleet, each pool commits an SLO window up to 7 s later. | No peak at those seconds in two runs | Chosen |
| The earliest timer is inserted without a search, and erased without a walk to the root. An idle thread keeps a cache of 512 KiB. | Not separable from the next row | Chosen |
| The program's code in huge pages of the page cache: 2 MiB alignment and `MADV_COLLAPSE` | With the row above, 477 to 457 µs per request in servers, and 0.6 more idle cores | Chosen. The address stays random, with 9 bits less. |
| A program without PIE (d6844aec), whose processes share the entries of the branch predictor | 10% of a server's time (shared machine) | Rejected: a server parses input from the network, and a fixed address makes a memory error easier to exploit |
| The start of the heap in huge pages | 3% to 4% (shared machine) | Chosen earlier. It takes 4 MiB per server. |
| tcmalloc | | Rejected, as [two other allocators](sparse-traffic.md#what-gained-nothing) were |
| ThinLTO | Our trial's build failed, and we did not repeat it | Not measured |
| A wait of 10 ms for the watermark before a replica declines a comparison (21c4f96a) | Not measured | Left out |

The runs that should have separated the second row from the third had 0.6 to 3.7 stolen cores, and are useless for that. They do show how little margin the scenario has: **with 1 to 3.7 cores stolen,
the chosen build scored 0.68 and 0.87.** Without steal it scored 0.9975 and 0.9985, and was healthy after 37 and 36 s.

## Costs

In a fleet of over 200 servers, `pool slo` shows a window up to 7 s later. The program's file is 2.8 MB larger. A kernel without huge pages for files ignores the advice.

## Before and after, with the unchanged acceptance runner

Three runs of c0cb32dd alternated with 4814256d (0.5.0); [the figures](../docs/figures.md#real-processes) have the table. `full_disk_repair` rose from 0.58-0.64 to 0.984-0.996, with 0.00% to 0.02% late requests before the failure.
**`thousand_servers` missed its 0.95 and 45 s in two runs of three:** 0.878 at 1.0% steal, 0.974 at 0.1%, and 0.812 at 8.7%. 0.5.0 scored 0.20, 0.14 and 0.00.

The run without steal is worse than the two above. Those were on another host, with the instrumented runner, and before the fixes that landed in between. One of these gives each server a thread that wakes once a second to read
its secret file. We did not measure which difference matters.

| Step, in the order of the changes | `thousand_servers`, three runs unless marked |
|---|---|
| 0.5.0 | 0.20, 0.14, 0.00 |
| Grouped host records and the scrub's pacing (e58faa78; runs of 35 s) | 0.73, 0.65, 0.55. With the records on tmpfs: 0.34, 0.79, 0.63. |
| Cheaper moves, a gateway thread per pool and paced configs (493482aa) | 0.86, 0.95, 0.97 |
| Fewer attempts to reach dead servers, fewer watermarks, the heap in huge pages (cec536c4) | 0.84, 0.98, 0.94 |
| Averaged contention, spread auctions, no burst of gossip (f2499a03) | 0.93, 0.97, 0.96 |
| This entry's changes | 0.9975 and 0.9985 without steal; 0.68 and 0.87 with it |

The moves' two changes were measured only in this combination. One lets a follower's reply travel in the response to the append, and learn of the commit with the next entry (13a992f3). The other omits the seals for an
absent member unless another owner has interrupted, and lets equal replicas report digests to the manager instead of calling each other (9980684a).

## What stands in the way

- **The host is 85% busy before the failure.** A request takes 457 µs in servers, 217 in the gateway and 72 in the load generator. That is 1.6 to 2.0 times the floor of 378 to 472 µs, which was measured on another host; the aim is 1.5.
  About 58% of the time is the kernel's, and no function of ours has 3%.
- **The repair takes 2 to 3 more cores for 25 s,** of the 5 that are idle. Its profile is flat: the managers' passes, Raft, 1,000 handshakes and 2,000 refused connections a second, and bids each take 5% to 10% of it.
- So a neighbour that takes one or two cores saturates the host, and the status then reports each missed p99 for 30 s.
