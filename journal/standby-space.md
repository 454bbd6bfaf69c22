# Standby space

## Problem

One measured run of `busy_repair` had a request of 903 ms. Six simulated seeds of the whole scenario showed the same in three: writes
of a 2-copy pool waited 1.2, 3.2 and 8.7 s. Earlier simulations had shortened the prefill and had never shown it.

During a move, a 2-copy shard with a dead replica needs its standby for every write, as the third voter. That standby refused
them for lack of space.

## Cause

We first suspected the failover writes of the grace period, but they were about 30 KiB per shard. Each voter held 1.2 MiB of
hedges from the prefill. A voter frees data only under a new config, and requested one when the standbys used a quarter of
the ungranted capacity. Then the repair took all but 2% of that server's capacity, and the same bytes became 91% of the limit.

## Options

| Option | Decision |
|---|---|
| Let standbys use space that is granted but not yet filled | No. Backfills need that space, and standbys are freed only when backfills end, so they could wait for each other. |
| Count standby data in a repair's bid | No. It refuses repairs in a full fleet, where they are hardest to place. |
| Let the new replica vote instead of the dead one | Not tried. It changes the quorum rules. |
| **Compare the voters' data with the capacity that a repair cannot take** | Chosen. It costs a config change per voter whenever their hedges exceed 0.125% of the store. |

Simulated, six seeds with the full prefill and 40 s of load: no refused failover write, and the pool's longest request is 46 ms.

## What remains

A standby can still fill up if the repair does not fit. In one generated scenario with three racks, the fastest server of a rack
failed at 80% sold, and writes waited up to 21 s.

[Reserved space](reserved-space.md) has since replaced these rules.
