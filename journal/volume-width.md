# The width of a volume

Every volume was striped over every shard of its pool. In a fleet of 600 real servers, one volume of 42 GiB in a pool of 40 TB opened 595
links and 1,281 ownership sessions. For 18,000 servers and 200,000 volumes that makes 40 million links and 64 million sessions, against 9
and 3 million with 16 shards per volume (calculated). Six shards without a majority blocked parts of all 405 volumes of their pools.

The full width had one merit: any volume could take all of its pool's IOPS, because the grants are spread as the shards are.

## Options

| Option | Verdict |
|---|---|
| A fixed width of 8 to 32 | A hot volume saturates its servers, and their other tenants miss too. See the last row below. |
| Grants that follow the measured demand | A grant can grow only by unsold IOPS, which the shaper already gives to whoever needs them. So it adds a priority, but no device time, and it comes after the demand. Meanwhile other pools can buy what the cold shards have released. Making room means moving data. |
| Grants for the whole target on the shards of every volume | Multiplies the sold IOPS by the number of shards over the width. |
| One width per pool, from its target and its slowest device | Two shards of a volume may share a server, and the pool's own grants there are not counted. Not built. |
| **A width for which each server stays within the pool's grants plus a fraction of its device** | Chosen. It needs no reaction, so the time after a hot spot moves is like any other. |

## Choosing the fraction (simulated)

`build/test/slo_benchmark bench/slo/hot_volume.json`: 48 servers of 600 to 3,200 IOPS. A pool of 9,000 IOPS and 10 ms has 205 shards on 27
servers, and 64 volumes fill it. One volume gets all of its IOPS, and after 20 s another. All other pools send all of theirs, in requests
of 16 KiB. The file sells 81% of the IOPS; with 26 `vm` pools it sells 91%. A write was sold as one unit then. The fraction was set by a
temporary switch.

| Fraction | Shards of the hot volumes; median of all | Servers, median | Volumes that one shard blocks | 81% sold: missed windows, hot and others; hot write p99 | 91% sold, seed 1 | Seeds 2 and 3 |
|---|---|---|---|---|---|---|
| All shards | 205 | 27 | 100% | 0/4, 0/100; 4.3 ms | 0/4, 0/124; 8.1 ms | 0, 0 and 0, 0 |
| **5%** | 62, 50; 50 | 27 | 30% | 0, 0; 4.2 ms | 0, 0; 7.2 ms | 0, 0 and **1**, 0 |
| 10% | 12, 12; 22 | 27 | 17% | 0, 0; 4.8 ms | **1**, 0; 10.1 ms | **1**, 0 and **1**, 0 |
| 20% | 9, 9; 11 | 24 | 14% | 0, 0; 6.1 ms | **4**, **102**; 1,105 ms | |
| 40% | 8, 8; 12 | 20 | 14% | **4**, **49**; 2,963 ms | **4**, **72**; 3,691 ms | |
| No limit | 8, 8; 12 | 20 | 13% | **4**, **23**; 2,254 ms | **4**, **75**; 2,558 ms | |

Five percent is what a server never sells. Its one miss was the first window of the load, with 1.16% of the requests late against 0.46%
at the full width. No run with 5% or 10% missed a window after the hot spot had moved.

In a run of 110 s, the existing shift of grants changed nothing: the hot write p99 was 6.8 ms with and without it, also with a move of
the hot spot after 80 s. It stays for skew within a volume, and for targets that are raised later.

Two wrong guesses:

- With requests of 4 KiB, no width missed a window, even at 91% sold. Such requests take much less of a device than the unit that they
  are charged. Those runs nearly made us choose 8 for all.
- We expected the order of the shaper to protect the other tenants from a volume that is too narrow. They missed up to 82% of their windows.
  The cause was in the shaper; see [the division of rates](rate-division.md).

The gain is therefore large where devices are fast beside the pool's target, and small otherwise: a pool that needs the IOPS of ten
servers cannot serve them from 24 busy ones. A limit on the IOPS of one volume would allow a smaller width there.

On 60 real servers of 20,000 IOPS, with a pool of 6 TB, 6,000 IOPS and 611 shards:

| | 0.4.1 | Now |
|---|---|---|
| Shards, and so sessions, of a volume of 1 GiB | 611 | 8 |
| Its links | 59 | 26 |
| Volumes blocked by five shards without a majority | 8 of 8 | 1 of 8 |

A gateway still keeps each session, and the links that it uses, until the volume is detached. The width now bounds them.

## Filling the pool

Narrow volumes leave the shards unequally full. Three things failed at first:

| Problem | Fix |
|---|---|
| Equal parts from all shards need one segment per distinct free size: up to 1,356 segments of 170 bytes for the last volume (calculated). | One segment for the rows that all shards have, and one for each bit of the remaining counts: at most 20 after 3,000 random changes of 1,280 shards. |
| The shards of a slow server are skipped more often. Equal parts then left their surplus to the last volume, which loaded that server with 2.0 times its grants. | Parts in proportion to the free space: 1.35 times. The 5% allowed 1.32. |
| A volume of one stripe took an arbitrary one of the eight emptiest shards, so others stayed empty. A small server held 360 instead of over 464 volumes. | A volume with few stripes skips the selection, and takes the emptiest shards. |

We also considered refusing a narrow layout whenever the remaining free space would break the limit. That is a provable invariant, but
a raised capacity breaks it from outside, and all volumes would then be wide and unequal just when narrow ones fit.

## 20,000 volumes per pool

The limit was 1,024. Each member rewrote a list of all volume identifiers with every change, about 100 KB at 20,000 (calculated), and
rebuilt a sorted set of them. The manager searched names linearly.

The plan was that a member stores only the volumes of its own shards. We dropped it:

- A member deletes the data of a volume that its catalog lacks. A resize can add a shard to a volume, so with partial catalogs a stale
  member would take a live volume for deleted. Every member would still need every identifier.
- Without a manager, a majority of any one shard can resolve a name. With partial catalogs, a lookup would have to call all members.
- It would save about 4 MiB of memory per member, as measured below, and no message.

Instead the stored header lists no volumes, the order of a flush keeps it consistent, the set of live volumes changes in place, and
names have an index.

| One creation and one deletion on 9 servers (simulated, median) | 100 volumes | 19,999 |
|---|---|---|
| Bytes sent | 40,138 | 40,983 |
| Segments sent | 231 | 231 |
| Bytes written | 278,528 | 270,336 |

The Raft log is compacted at half of the snapshot's size, so the snapshots add a constant per change on average.

| 12 real servers of 15 TB on 4 shared cores, test build, 72 shards, one run | Empty pool | 20,000 volumes |
|---|---|---|
| `volume create`, `volume delete` | 49 ms, 47 ms | 33 ms, 35 ms |
| Memory of a member; of a voter | 16 MiB; 18 MiB | 20 MiB; 37 to 45 MiB |
| `volume list`; `pool show` | | 0.22 s; 0.05 s |
| From the manager's death to a completed resize | | 1.7 s |
| Attach, write and detach each volume; the same with a verified read, after a repair and a drain | | 30 s; 31 s |

What still grows with the volumes: a pool's status lists them all, a deletion makes each replica list the volumes that it stores, and a
move copies one volume after the other.
