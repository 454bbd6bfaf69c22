# Freeing resources without moving data

## Problem

`rack_silence_full_promise` left pools degraded in two of three measured runs at 80% sold, and in seven of ten simulated
ones. After the loss of the rack, 14 servers had no capacity left. The four oldest had 45% of theirs, but no IOPS, while
the four newest had 20% of their IOPS unsold. No server could take any replica, so no chain of evictions had an end.
Each exchange of two replicas would have freed about 10 IOPS, and a replica needs 26.

## Options

| Option | Assessment |
|---|---|
| Several exchanges per replica, with a gap kept free for them | On paper: six or more moves per replica, and other managers take the gap |
| An exchange in which a bystander accepts fewer IOPS for a while | On paper: it degrades the bystander for a whole copy |
| **Unequal read shares** | Chosen |

Every replica stores every write, but a gateway already reads from the one that answers fastest. So only the sum of a
shard's read IOPS has to be reserved. A replica may pass three quarters of its part to another, which is the part that
the latency model treats as steerable. The manager raises the receiver's grant, commits the shift, and then lowers the
donor's, so the sum never falls below the target. The repair starts its copy at once, and raises its grant afterwards.

| Simulated | Before | After |
|---|---|---|
| `rack_silence_full_promise` ends healthy | 3 of 10 runs | 50 of 50 at a light load, 5 of 5 at the full load |
| `stranded_iops` ends healthy | 0 of 20 | 400 of 400 |
| 24 racks at 90% sold: healthy after; bytes moved per lost byte | up to 20 s; 1.0 to 1.4 | up to 14 s; 1.03 on average, at most 1.15 (20 seeds) |

On real processes `rack_silence_full_promise` was healthy after 12.6, 11.7 and 21.6 s.

The cost is that a slow server ends up with more writes, which cannot be steered. Those runs missed no window.

## Failures on the way

- **Shards with only slow replicas.** The planner placed whole shards, so the first ones got three fast servers and the
  last ones three slow servers, which have nobody to pass reads to. It now places one replica of every shard per pass.
- **Waiting for a refusal.** A server cannot know whether a replica's peers have spare IOPS, and kept offering the same
  ones. A first version of `stranded_iops` healed in 20 of 30 seeds. A request without an effect now counts as a
  refusal, a retry counts on all remaining shares, and a short replica gives its own reads away: together 299 of 299.
- A ledger that had lent capacity rejected every raise of IOPS as short of capacity.
- With read shares, preferring three-move chains that strand less only cost moves: `three_racks_server_kill` moved 1.32
  bytes per lost byte with them and 1.12 without (means of five seeds).

## Raised targets

A raised target that did not fit kept all that it had acquired, and other pools' repairs starved. Giving everything back
after a timeout would have been simpler, but the pool would lose IOPS that nobody needs. Instead the pool remembers the
last target that it met. Bids state the amounts beyond it, and a repair asks for them with the same request as for reads.

The test for this showed that such a pool also evicted its own replicas in a loop, 500 times in one short run. A growing
pool now evicts only those of other pools.
