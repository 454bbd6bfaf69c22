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
