# The pool manager

## Problem

A manager can be killed or paused between any two steps of a move, and its successor must continue without leaking a
grant or copying data twice. Hundreds of managers act at once after a rack failure.

## Structure

| Option | Assessment |
|---|---|
| One coroutine per move, with a resume path per step | On paper only. A second failure during a move needs a path from every step to every other. |
| **A level-triggered pure function** from committed state and member reports to steps | Chosen. A successor runs the same code as its predecessor. |

The log holds intents and configs, but not whether an award succeeded: a grant counts as held if the member's present
incarnation reports it. One rule then covers a lost reply, a successor, and a ledger restored from an old disk.

A second failure during a move replaces the move within one commit and keeps the new replicas' grants, so their data
stays. When a silent replica returns, no cost estimate decides on cancelling: both replicas synchronize, and the first to
finish stays.

## The storm after a rack failure

80% sold, with empty servers arriving during the grace period.

| Run | Managers bidding | Decision to grant, worst | Rejected awards per replica | Unused grants | Moved per lost byte |
|---|---|---|---|---|---|
| Limit | at least 600 | 2 s | 0.2 | 1% | 1.1 |
| Simulated, 540 servers, rack killed | 844 | 0.08 s | 0 | 0 | 1.00 |
| Simulated, 540 servers, rack silent | 844 | 0.54 s | 0 | 0 | 1.00 |
| Measured, 240 processes, rack silent; 32 cores at a load average of 150 | 711 | 3.26 s | 0.12 | 0 | 0.99 |
| The same, alone on the host; it still misses the 2 s | 773 | 2.31 s | 0.15 | 0 | 1.00 |

The simulated runs are `fedpool_storm --fault kill` and `--fault pause`; no replica moved twice in them. With the first
auction they took 0.46 s and 1.56 s (653 managers): each round waited 400 ms for the silent rack, which gossip still
listed. The measured run is one of `tests/scenarios/bidding_storm.json`, and misses the 2 s limit on its overloaded host.

At 90% sold, with one of 32 servers lost (measured), the copies came back but one to three pools stayed short of IOPS. Half
of the servers had about 4 MiB and 118 IOPS to spare and the others 22 MiB and 20 IOPS, while a replica needed 4.9 MiB and
23 IOPS, so no eviction fitted either. Replicas of 1.25% instead of 2% of a server did not help. Letting repairs draw on
the IOPS reserve did: in four of five runs of `full_fleet_repair.json` all pools were healthy after 7 to 8 s. In the
fifth, one pool had all its copies but stayed degraded.

Simulated at 90% sold, the loss of one rack in 45 (92% sold afterwards) leaves every pool healthy (two seeds). After the
loss of one in 24 (94%), every copy returns but some grants stay below their IOPS target, in five of five seeds. Giving
the later raise the priority of a repair did not change that, nor did dropping the price that spreads backfills (0 of 3
seeds healthy); giving repairs the whole IOPS reserve made it 2 of 3. Servers with spare capacity have no IOPS and the
reverse, so a cure needs an exchange of two replicas, for which neither has room.

[full-fleet-repair](full-fleet-repair.md) has the cure.

## The delay of the storm

On 240 real processes, a trace on a busy host showed that collecting bids took 160 ms at the median and 1.7 s at worst,
against 45 ms for a commit and 44 ms for an award. The slowest pools had been outbid three to five times. Each rejection
counted as a shortfall, so the next auction asked up to four times as many servers for lists of their grants, and its
bids were stale again by the time of the award. The processor profile is flat: sockets, allocation and protobuf.

Three changes, measured only together: a rejection no longer widens the sample; a first repair asks only servers that
have room according to gossip, and skips the second round; and no auction waits for a rack in which the pool has a
silent server.

| `bidding_storm.json`, measured alternately on an idle 32-core VM | Decision to grant, worst | Rejected awards per replica |
|---|---|---|
| Before | 0.60, 1.00, 1.36 s | 0.034, 0.096, 0.143 |
| After | 0.39, 0.22, 0.22 s | 0.020, 0.013, 0.015 |

So the earlier 2.31 s was partly its host. The storm needs 21 to 28 cores for one second. Beside compilers that left it
about 11, it took 21 s and 41 s, and in the second run reads timed out.

## The vote of a standby

With two copies the standby is the third voter. Replacing it took three synchronizations, during two of which nobody
voted in its place, so one failure blocked reads. A replica that moved into the standby's rack had the same effect for
the whole move. The replacement is now a joint config, as for a move: a majority is needed with the old and with the new
standby. That left 19 ms (six racks) and 176 ms (three racks) per drain in which some shard depended on one rack
(simulated), because a displaced standby got its successor only after the move had started. The replica's auction now
places both, and the time is 0.

## A slow host

With 11 scenarios on 4 or 5 cores, and with all processes frozen for seconds at a time (measured), four things failed:

- Requests reached their 25 s timeout, because the open-loop load queued 1,024 per volume. With 64, writes to the hottest
  block still timed out. A limit of 8 reads and 8 writes passed, but weakened the tests and was reverted. The product
  should coalesce the writes that wait for one block.
- A repair that took over 70 s overlapped with rebalancing, which raised the moved bytes to 1.1 to 1.5 per lost byte. A
  new server now waits for a minute after the last repair to it.
- Late events ran back to back, so a disk was erased while a 2-copy shard was apparently still recovering from an old
  one. The shard correctly stayed unavailable, but did not name the lost standby, and was rebalanced meanwhile.
- A restart that took 2.7 s moved two replicas, because a shard without a write quorum gets no grace period. A server
  now tells its managers when it stops cleanly, and then gets at least 8 s.

A manager also no longer counts its own stall toward a grace period.

## Volumes do not shrink

Gateways serve from a cached layout, also without a manager. After a shrink, one could still acknowledge writes beyond
the new end, and a later growth would expose the old blocks. A safe shrink needs a fence on every shard, and its only
effect is to discard data, so `volume resize` refuses it.

## What members store

A gateway must be able to attach with no manager, so members keep the layout. A whole layout on every member means 280 KB
for 1,000 shards, and a durable write on 60 or more servers for each config change (estimated). Instead a member stores the
volumes, the list of servers and only its own shards' configs, and merges the others' parts when a gateway asks. That
takes up to 0.4 s if some are silent, and happens only without a leader. The same merge recovers a group that was rebuilt
from a minority or lost all its voters.

## Rebalancing

The arriving server asks the loaded ones, instead of the loaded ones looking for room. So the destination sets the pace,
thousands of servers cannot converge on one, and a flapping server can put itself on probation.

The first version took every newly formatted server for an arrival. The founding servers of `steady.json` then made 50 to
60 moves (measured). A server now counts as an arrival only if the fleet had grants when it first heard from it. Rebalancing
during a repair raised the bytes moved per lost byte to 1.34 (measured), so it now waits a minute while servers are down.

## Mistakes

- **Unbounded state.** A target far beyond the fleet filled a 256 KiB metadata map with shard records, after which not even
  a deletion could commit (simulated). The shard count is now limited by the size of that map.
- **A fixed 24 shards per command.** With passes spaced by pool size, changing every shard took quadratic time, and a
  150 TB pool missed the 20 s limit for its creation. With an eighth of the shards per command it takes 5 s (simulated).
- **A 20 s startup grace period on every new process** delayed the first repair of a new cluster. It is meant for a power
  loss, and now applies only after a restart on an existing disk.
- **A delayed creation brought back a deleted pool.** A paused server resumed a request whose retry had succeeded elsewhere.
  A deletion now leaves a tombstone for the creating request in the directory.
- **A new manager forgot a missed p99** and reported the pool healthy. The transition is now committed.
- **Time left** was computed with the time of the last reconciler pass, and was off by 3.8 s in a 4 s move (simulated).
