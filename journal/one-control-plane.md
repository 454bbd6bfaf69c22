# One control plane at every size

Simulated unless stated, one run per figure. Real runs shared their host with other work.

## Problem

A switch at 720 servers selected 20 values, a dozen branches and one safety rule. The production side was the less tested.

## What replaced it

| Above 720 servers | Now, at every size |
|---|---|
| Most of a gossip sample sufficed in a search | Every server answers once ([disk-evidence](disk-evidence.md)) |
| Members waited 30 s for their manager; voters collected no layout for 90 s; gateways had a second kind of lookup | Background calls wait for a connection budget, whose rate falls with the square of the median round trip |
| A retry constant per caller | `rpc::RetryPolicy` in most of the control plane |
| Timeouts followed the peak round trip | The median; the peak is deleted |
| Heartbeat groups, skipped ticks, an allowance for members | Each peer is due after its period, and a tick sends a bounded number |
| Grace periods of at least 15 to 35 s | Silence that an overload explains does not count |
| Longer periods | `FleetSize::scale_period`, continuous from 1 to 5 |

Deriving the heartbeat period from the peer count alone was rejected on paper. A server of a 30-server fleet has about as many peers
as one of 18,000 (38), so small fleets would notice a failure after 8 s instead of 3 s. The fleet size therefore remains a
parameter, and only its two ends are measured.

| 1,800 servers, 133 on three cores | 0.3.0 | Without the switch |
|---|---|---|
| Idle messages a second | 18.1 | 18.0 |
| Cold start | 27 s, no move | 27 s, no move |
| Messages a second during it | 87 | 109 |

So the special rules for a cold start saved a fifth of its messages and no time. These were removed together.

## Rack repair

| 1,800 servers | Last grant | Busiest source | Copy time over the bound |
|---|---|---|---|
| 0.3.0 | 106 s | 1,010 s | 1.91 |
| Six voters | 106 s | 1,067 s | 1.74 |
| No switch outside the market; silence discounted linearly with the round trip | 161 s | Not recorded | 2.41 |
| Also one market, no source load in bids, a quadratic discount; unlimited cores | 146 s | 1,960 s | 3.05 |

The target of 1.5 is missed, and the last row fails the benchmark's own gate. Placement differs between the rows and the busiest
source decides, so a part of the spread is chance: a later run with 1,000 servers gave 1.93. We did not separate the causes.

## Overload

`overload_test.cc` keeps every rack's processors or uplink queued for 30 s. Moves off healthy servers, in four pools:

| Change, each added to those above | Processors, 300 ms | Links, 3 s | Processors, 3 s |
|---|---|---|---|
| The discount by the round trip | 65 | 24 | 0 |
| Also discount silence while most peers in other racks are late | 56 | 0 | 1 in 8 seeds |
| A disk's lateness is compared with the latest lateness of a timer, not only its average | 0 | 0 | Not run alone |
| An overloaded manager ignores gateways' reports of late servers | 0 | 0 | 0 |

The round trip shows nothing while no answer arrives, hence the second row. We first blamed the 65 moves on silence too. They were
for "slow" disks: a starved process takes three samples of its scheduling delay a second, too few for the average.

The first run on real processes put the servers into `SCHED_IDLE` on one core beside busy loops. It passed, but at most 0.4% of
the requests were late, so it had starved nobody. With `SIGSTOP` in turn, all were late, none of 18 pools moved data, and at most
2.9% were late in the following 10 s. Up to 6% of all requests failed; a request times out after 25 s.

An overload of only one rack looks like its failure, and is repaired after the grace period.

## What was not simplified

`grep -rE 'constexpr Duration k' src` counts 311 in 0.3.0 and 335 now, against an aim of 100. Consensus, health, membership and the
directory went from 70 to 46, and 12 durations of the policy table went too; new features elsewhere added more. The manager's stall
detection moved into `health`. Gossip, peer links, Raft's contact timeout and the gateway still detect silence by themselves.
