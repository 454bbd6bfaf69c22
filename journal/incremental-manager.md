# A manager's cost follows the change

## Problem

Each pass reconciled every shard. Each commit also rebuilt the sessions from all grant records, and made every session
scan all shards for new configs. An idle pool of 1,358 shards on 120 servers, the shape of 40 TB on 1.5 TB disks, held its
manager's event loop for 11 ms every 5 s.

## Design

Changes put shards in a queue, and each rule schedules its own timers. A pass takes 16 shards. A round visits each due
shard once, and only its end starts auctions and ledger calls.

| Option | Result |
|---|---|
| Keep full passes, and yield between shards | Short steps, but the same processor time. Not built. |
| Start auctions and awards after each pass | One call per grant, and a raised target that does not fit would take the fleet's room batch by batch. Not built. |
| **Queue, rounds, paced calls, reports of changed grants only** | Below |

## Figures

`fedpool_wide_pool`: simulated time, network and disks, and real processor time, on a shared host with a load of 70 to
100 on 32 cores. The host's speed varied by about a third between rows. Each row is one run.

| Change | Restart: CPU | Silent rack: CPU | Silent rack: longest step |
|---|---|---|---|
| None | 245 ms | 3,127 ms | 22 ms |
| Queue, index, pacer and reduced reports together | 168 ms | 5,817 ms | 11 ms |
| The directory entry from the index | 33 ms | 1,231 ms | 12 ms |
| Compare that entry every 20 ms at most; 16 shards per pass instead of 24 | 19 ms | 1,068 ms | 13 ms |

The first version cost more in a rack failure than the full passes had. Changes had become small and frequent, and each
woke the directory registration, which scanned all shards: 43% of the whole simulation's profile.

A status request took one step of 12 to 17 ms. It now scans 48 shards per step, at most 0.9 ms, with the same total.

## What remains

Steps above 1 ms are the log compaction, which serializes and stores the whole state on every voter, some commits and
passes under load, and the plan of an auction for hundreds of shards. The first needs a snapshot that is stored by parts.
