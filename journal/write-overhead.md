# Writes that cost more than their grants

Only servers with a write cost of 1 still do this; see [sold-write-cost](sold-write-cost.md).

## Problem

Grants count one device unit per write, but uniform writes of mixed sizes cost a nearly full store 1.5
([store-write-cost](store-write-cost.md)). Such stores are common, because the market sells nearly all capacity of the
fastest servers first. `tests/scenarios/write_cost.json` has four disks at 97% of their capacity and only 73% of their
IOPS. Simulated, all 54 windows were missed, the other disks saturated too, and writes reached their 25 s timeout.

## Options

| Option | Assessment |
|---|---|
| Charge every write 1.5 units, or by the sold capacity | On paper: a write-heavy fleet would sell about 65% of its IOPS, although compressible or skewed 4 KiB writes cost 1.0 |
| Evict as for a repair | On paper: an eviction may take the reserve of a server that is as overloaded, so replicas would circulate |
| Rebalance as for a new server | On paper: its margin of 0.25 rules out most destinations at 80% sold |
| **Measure the overhead, do not sell it, and move out with the priority of growth** | Chosen |

The overhead is the device's units less the delivered ones, in the part that belongs to requests within their budgets.
We keep it as a rate, not as a cost per write, because batching lowers that cost as the load rises. A destination must
admit the replica beside its own overhead, and a shard moves for this reason at most once in ten minutes. Repairs and
read shares ignore the overhead, and a server without traffic has none, so neither limit of the sold fraction changes
until writes really cost more.

## Results

| `write_cost`, whose load steps from nothing to the full promise | Missed windows | Longest request |
|---|---|---|
| Before, simulated, one seed | All | 25 s |
| After, simulated, six seeds | 4 to 6 of the 6 in the first 10 s, none later | 0.3 to 1.4 s |
| After, measured once | 1 of 30 | 64 ms |

The full disks end at about 83% of their capacity and 62% of their IOPS. One measured run of `busy_repair`, whose disks
are as full, moved 0.97 bytes per lost byte and nothing in untouched pools.

## What it does not solve

It reacts, so a step costs a window. And it needs room. A generated fleet at 77% sold, with a drain and uniform 16 KiB writes
to five copies, has almost none:

| Simulated, two seeds | Missed windows of 40 | Bytes moved per drained byte |
|---|---|---|
| No measurement | 9, 6 | 1.0, 1.0 |
| **Only on stores over 60% full** | 10, 8 | 1.9, 1.6 |
| On all stores | 15, 6 | 1.7, 3.9 |

There the moves cost a little and gain nothing, and the promise is not kept.
