# Congestion collapse

## Problem

[The first full run](full-size-run.md) saturated every machine's packet queue, and stayed there although the steady load needed 60% of it.
The simulator had limits on bytes and processor time, but none on packets.

## Reproduction

`tests/congestion` runs production servers and gateways on 8 hosts. It measures each host's segments a second under a steady open-loop load,
and limits the host so that this is 60%. The queue is unbounded. Acknowledgments count as a constant factor, and a connection attempt passes the queues.
Every figure here is simulated, from one run.

The model is harsher than the fleet in two ways. A host carries 700 segments a second instead of 29,000, so a queue of equal length takes 40 times
as long. And it has one pool per 27 requests a second instead of 80, so control traffic weighs three times as much.

With 15 such hosts, a burst of attachments, one host at half its rate, and a rack failure each collapsed the whole fleet for good. Goodput was 33% to 45%, and
the mix of frames was that of the real run: more pings than reads and writes, then config searches, Raft messages, synchronizations and fences.

## Causes

1. **A gateway did not measure the overload.** Its estimator had one traffic report per pool and second, and stopped at 250 ms.
   The limits of 50 ms to 1 s for pings, silence and searches mostly ignored it.
2. **Nothing limited small requests in flight**, so they waited in the host's queue, ahead of every heartbeat.
3. **Why epochs ended although nothing changed.** A link whose ping was 1 s old took no request. The write went to the standby, marked as skipped by a replica, and the standby asked for a new config.
   So did every member whose heartbeat came 1.2 s late, for all its shards. Each config costs a commit, a synchronization, a fence and a seal: about 60 frames by count, to save one.
4. Each late request searched for a config: eight frames, since sparse requests are on different shards.
5. A call that timed out stayed in the queue, and its repetition joined it.

## Changes

The burst, 40 to 60 s after it. Each row turns off one change with a temporary switch.

| Without | Goodput | Within 100 ms | Longest queue |
|---|---|---|---|
| (All changes on) | 100% | 55% | 0.3 s |
| Any of them | 41% | 0% | 15 s, growing |
| Small block requests as samples of the estimator | 61% | 11% | 1.7 s |
| Its limit of 1 s | 82% | 0% | 1.7 s |
| One ping per link, after four round trips | 90% | 1% | 0.7 s |
| A search after 1 s instead of 50 ms, unless a member has failed | 92% | 3% | 0.7 s |
| Silence counts from four round trips, for every caller | 97% | 25% | 0.8 s |
| The congestion window | 97% | 49% | 2.1 s |
| Searches that last as long as the oldest ping | 97% | 54% | 0.6 s |
| Calls wait behind an overdue ping | 98% | 41% | 0.7 s |
| No skipping of few small writes; no config after a mere delay; later configs for late members; link timeouts that follow late pings | 100% | 55% | 0.3 s |

Differences of a few points are noise. The changes of the last row never act in this scenario once the others keep the queue below 1 s.
They are for a single slow host, and were not measured separately there.

| Final code, last 20 s | Goodput | Failed requests | Moves |
|---|---|---|---|
| Burst | 97% | 0 | 0 |
| All hosts at a third of their rate for 10 s | 100% | 2 | 0 |
| One host at half its rate for 40 s; the other hosts' requests | 97% | 0 | 1 |
| Rack failure, during the repair | 62% | 0 | The repair |

## What failed

- **A rate that falls with the cube of the median**, instead of a window. Whenever the queue drained, all waiting requests left at once, and met a low estimate. Goodput was 85%, against 90% without it.
- **Making a late write readable only if a read waits.** It saves two probes per late write, and gained nothing measurable in the burst. The first table includes it.

## What stands in the way

- **One slow host still delays the others.** At 120% load its queue stays at 3 to 7 s, because the other gateways' medians are low and they keep writing to it. Their hedges and the managers'
  commits then fill their own hosts. The estimator is per process; lateness per host or rack would let all links to that host share what each learns.
- A connection attempt ends after 2 s unless the caller's own median is high. A host with a longer queue cannot be reconnected, and counts as unreachable.
- Repairs are paced by bytes, not by packets. With nearly empty shards, their configs and fences take a third of this model's capacity.
- After the burst, hedges keep the hosts at 87%, where this model's queues delay requests enough to cause further hedges.
- When all hosts are at 180% for 10 s, the queues reach 10 s before the estimators follow, and two requests still fail. `--fault slow_fleet --slowdown 3` is therefore no test yet.
- Status queries are not in the model.
