# A repair storm on a starved host

## Problem

The storm of `bidding_storm.json` needs 21 to 28 cores for a second. With about 11 free cores its grants took 21 and 41 s,
not two or three times as long.

## Cause

Half of that fleet on five shared cores reproduces it. The processor profile is flat, so the calls were counted by method.
Measured, in thousands over 20 s, one run each on a host with other load:

| Method | Enough cores | Starved, before | Starved, after |
|---|---|---|---|
| Raft messages | 91 | 94 | 105 |
| Member updates | 44 | 47 | 29 |
| Config searches of gateways | 0.5 | 45 | 9 |
| Leader searches | under 0.4 | 34 | 6 |
| Fences and seals | 6 | 37 | 27 |
| Layout queries and their parts | 2 | 33 | 8 |
| Last grant; redundant after the fault | 0.4 s; 9 s | 21 s; not within 25 s | 13 s; 19 s |

Once a round trip exceeded 50 to 100 ms, every write counted as stalled, every first fence timed out, and every hedge
fired. Each made the gateway search for a config and a layout, and each layout search reached the directory.

## Change

Each process tracks the median round trip of its heartbeats or traffic reports, which a few silent servers do not move.
Hedges wait at least 4 of them, and timeouts 8 or 16. Above 50 ms, managers defer usage polls, rosters and optional voter
changes. An award goes before the member's other updates.

Scaling only the gateway's fence, search and report delays cut a quarter to a third of their calls, and the repair still
did not finish. The shared hedges halved the leader searches; the stall threshold and the deferred calls did the rest.

The times prove less than the counts: an earlier run of the old code, at a quieter moment, took 10.5 s. On 11 cores of an
idle VM the whole storm now takes 3.6 and 4.2 s; the old code was not run there. **Grants still miss 2 s on such a host.**
What remains is mostly necessary: about 16 Raft messages per commit, and 0.18 rejected awards per
replica because bids are seconds old. Sending the commit index only with the next entry would save up to half of the Raft
messages; it was not tried, because followers serve layouts.
