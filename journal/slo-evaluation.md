# An evaluation that sees full and old disks

## Problem

The generated scenarios scored 0.9974, while `mixed_sizes` scored 0.49 to 0.86 on real processes. [slo-causes](slo-causes.md) found
three reasons why the evaluation was too kind:

- The simulated tenant wrote zeros. A store packs a compressible block together with its journal record, which saves a device write.
- The median disk was half empty, below the 55% at which write-back starts.
- Every volume was written once, sequentially, a few seconds before the load.

## Incompressible data

The tenant wrote zeros because a simulated disk does not store them, and `mixed_sizes` has 18 GB of data.

| Option | Verdict |
|---|---|
| Random data in every block | Costs the data's size in memory, so a 128 GB host could run about five such scenarios at once. Not built. |
| A switch in the store that disables packing | Used in the trials. It would put benchmark code into the store, and miss a later kind of compression. |
| One random block, which the simulated disk stores once | Chosen. The store sees 4 KiB of random bytes, and a disk costs one pointer per block. A store that deduplicated would defeat it. |

`self_fragmentation` misses 52 of 60 windows with the chosen option, exactly as with the switch. `mixed_small` missed 8 of 95, where
three seeds with the switch missed 13 to 37.

## Aged stores

The trials aged a store by making its allocator choose a random address for every block. That ties the evaluation to one
allocator, which is about to be replaced, and it cannot age a released binary. The alternative uses only tenant requests: write
each block by itself in a random order, then overwrite with random requests of 4 to 64 KiB. I expected to need many passes.

| `mixed_small`, simulated | Missed of 95 | Time of the run |
|---|---|---|
| Fresh | 8 | 91 s |
| Random addresses from the allocator (trial) | 90 | |
| Tenant requests, one pass | 89 | 270 s |
| Three passes | 83 | 421 s |

One pass reaches the allocator's worst case on these full disks, so the generator uses one. On half-empty disks it is milder: the 20
scenarios below miss 7 windows where the trial's missed 72. The store keeps long free runs there, which the trial destroyed by force.
So `aged` alone understates the worst case, and `aged` with `full` does not.

Aging triples the CPU time of a scenario. The profile is flat (`memmove` leads with 9%), so I left it.

## Each trait by itself

Simulated, seeds 5000 to 5019, with incompressible data and the protocols of 0.4.1. Ten of the scenarios lose a rack.

| Trait | Missed of 1,232 | Longest request | Repair over its bound: median; worst |
|---|---|---|---|
| None | 4 | 161 ms | 1.70; 3.4 |
| `full` | 7 | 247 ms | 2.40; 3.3 |
| `aged` | 7 | 109 ms | 2.14; 4.3 |
| `uniform` | 4 | 96 ms | 1.79; 3.1 |
| `full_promise` | 5 | 303 ms | 1.81; 3.1 |
| `many_gateways` | 8 | 109 ms | 2.56; 8.1 |

No trait matters much alone, because tenants at 50% to 90% of their promise leave room for one of them. The 0.74 of the trials needed
three at once: full volumes, uniform addresses and 85% of the promise. The generator therefore draws the traits independently, so that
every combination occurs. It does not make all scenarios worst cases, which would hide a change that helps full disks and harms empty ones.
