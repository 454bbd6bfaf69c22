# Reserved space

## Problem

Sixteen [bug entries](bugs/space_accounting) had one cause: space that no grant or reserve covered. Two shortcuts hid that.

- A store without free blocks or index space released its largest undo log, or stored the write irreversibly. A failed write could
  then hide its block, or take effect after later reads.
- Standbys could use a tenth of a store that was sold but not filled, and a repair could take the space of their data. Other pools got
  `ENOSPC` within their capacity, and repairs stalled: in 9 of 24 simulated runs that filled a server to 92%.

Both are deleted, with the lock that made backfills serial. [space.md](../docs/internals/space.md) has the present rules.

## Undo space

Plain back-pressure deadlocks. The watermark that frees the space waits for the refused write, and after a crash of the gateway, the
settlement needs space to store the tail again.

| Option | Verdict |
|---|---|
| One reserve, half of it only for rewrites and the write just above the watermark | The design's proposal. Crashed gateways each leave such a write, and can thus fill the half that their own rewrites need. Not built. |
| Count retained blocks | Not enough: a write of a new block retains nothing, but its rewrite does. The store also counts the *uncommitted* blocks. |
| A rewrite shares the blocks of the version that it repeats | It would need no space at all, but a reference count and a new record. Worth doing with snapshots, which need both. |
| **The uncommitted writes must fit four times, twice or once** | Chosen. One factor serves the allowance, the shared space, the free blocks and the index. |

The first version gave each grant 0.5%, and the small grants a shared reserve. `SoldOutFleet` showed two failures, on disks of 16
and 64 MiB:

- The oldest writes of a crashed gateway, one per shard, filled the reserve, and another pool could not write.
- **Servers deadlocked each other.** The reserve held three oldest writes. Each server admitted those of other shards, so none reached a
  quorum. The design's rules do not prevent that: progress needs space per grant, not per server.

So a grant may always retain its oldest write and its rewrite, and the shared reserve is gone. Setting that aside would take 10% of a
disk of 64 MiB with 50 grants, so it is only backed by the unsold 2%. That suffices from 320 MiB.

Without the idle watermark, the last write of each shard stayed uncommitted for good, and two `StandbyData` tests timed out. It is a
release frame without a reply, so that a member applies it also after a change of the config. It costs one frame per member for
a write that no other follows within 100 ms. The release joins the confirming journal write that follows within 250 ms. It has since been
[deferred](sparse-traffic.md#the-watermark).

### Failed rewrites accumulate

About one seed in 800 of `full_disks`, which leaves the grants no shared undo space, still ends with a shard that does not converge or
cannot store a block again. All examined seeds have one of these causes:

- A synchronization copies the uncommitted writes of all members. Each member has admitted only its own, so their union takes the
  room of the rewrite.
- A rewrite that fails or is interrupted stores another copy of the tail. Only a successful rewrite frees that, so the first failure is
  usually final.
- A new replica misses the release of earlier epochs.
- One rewrite is larger than the undo space: 202 blocks in seed 3567, probably after an aborted trim.

| Attempt, each added to the previous one | Failing seeds of 4,000 (simulated) |
|---|---|
| None | 5 |
| aafb0256: a replica without space omits the versions that its other sources make unnecessary | 5 |
| c27be4ed: such versions must also fit four times, like a pipelined write | 4 |
| a21da2c5: a synchronization releases the settled writes of earlier epochs | 3 |

The rows ran on different commits of the other code, and the differences are within the noise. Each attempt changes rules on which safety
depends, so all three are withdrawn. In 0.6.0 a replica [stores a rewrite as a link](bugs/space_accounting/interrupted-settlements-fill-undo-space.md),
which removes the second and the fourth cause. The other two remain: a member that lacks a version needs space for it, and setting that
aside for every grant would sell less.

## The reserve

The sellable 98% could not change, because sold disks must keep their grants. Taking the allowances (0.5%) from the 1.5% that repairs
may borrow failed `Packing.MixedFleetsSellTheirTargetsAndAbsorbARackFailure`: 12 and 28 replicas of a lost rack found no place or fewer
IOPS. The allowances and the standby reserve now have 0.25% each. Since no repair takes the space of standby data, that reserve is in
addition to the data, where the former 0.5% included it.

A repair that fits its rack still ends. The standby data of a shard is at most its size, so the next repair fits whenever all of them and
one shard do, and each one that ends frees its standby's data. `ConcurrentBackfills.EndAlthoughWritesOutrunThem` fills a server to 94%.

## Objects and last stripes

| Problem | Option | Verdict |
|---|---|---|
| More than one object per 64 KiB fills the index | An object count in every bid, price, eviction and repacking | Not built: a third dimension in each, for a limit that only volumes below a stripe reach. |
| | **A grant has at least 64 KiB per object** | Chosen. Repairs and moves obey it unchanged. A disk of 32 MiB accepts 479 volumes of 4 KiB, all writable; before, the 933rd failed its first write. The first object is free, or every pool with tiny shards would resize its grants for its first volume. |
| Sold-out servers refuse a resize within the capacity | One more stripe in every grant | Not built: 0.25% of a large grant, but 5% on disks of 64 MiB, and a volume's partial last stripe can still exceed it. |
| | **The ledger grants the rounding from the reserve for repairs** | Chosen. It also ends the race in which another pool bought the last bytes between the bid and the award. |

## Metadata

Six thresholds divided the map, and seals stopped at 11/16. Once reads without a seal were deleted, a full map failed reads although a
majority was reachable. A repair was admitted by a flag, whatever its catalog and seals would take.

| Option | Verdict |
|---|---|
| Derive the reservation from the grant's capacity | No: the map has 32 bytes per 64 KiB object, and a seal record takes 128 or more. |
| Reserve a full tail for every object | No: 2 KiB per object would limit a disk of 4 GiB to 1,200 objects. One tail per grant is reserved. |
| Compact the seals | Not built. Two seals merge only if the versions between them are void, so it needs a rule that distrusts a returning member's whole tail. |
| Make the object count an amount of the grant | No: each `volume create` would resize grants. The member counts its objects in the catalog, and only a new grant states them. |
| Refuse writes at a fixed allowance | The only option that also bounds what an absent member must copy later. But ten crashes under load would stop a small shard on an empty server. |
| **Reserve two allowances, extend them from unsold space, and refuse writes instead of seals** | Chosen. |

With 224 bytes per object, a disk of 32 MiB accepted 378 instead of 479 volumes, and one of 16 MiB fewer than 200. With 144 both tests hold.
Two thresholds and the count of seal records are gone. One case remains: a member whose map is 7/8 full, and whose peers have admitted more
seals or longer tails than it has reserved, refuses that seal. A list of incomplete blocks is not part of the allowance either. The member then moves, but a read that needs it for a majority fails until then.

Two further options were examined for 0.6.0, on paper only:

| Option | Verdict |
|---|---|
| Charge each uncommitted write for its part of a seal | It bounds the member's own tails. The seal lists those of its peers too, which it never admitted, so the case remains. |
| Store a seal without its list of reported extents | It has a fixed size, but aborts nothing: a failed write on the absent member could again hide its block or take effect late. |

## Cost

Simulated with `slo_benchmark`. The seed also draws the failed server, so the runs of `three_racks` are paired by the lower bound of the
repair time, which follows that server's data. The later runs had 0.5% for both the allowances and the standby reserve.

| Scenario | Before | After |
|---|---|---|
| `busy_repair`: attainment; time to full redundancy | 100%; 29.6 s | 100%; 28.7 s |
| `three_racks`, the repair fits | 100% | 100% |
| `three_racks`, it does not fit, bound 2.0 s | 97.5% | 85.8% |
| `three_racks`, it does not fit, bound 2.85 s | 80.8% | 60.0% |

Where the repair does not fit, writes failed before too (longest request 27 to 29 s), but later: these disks are only a third full, and
standbys used the rest. No reserve replaces that, short of selling under 90%. Such a pool is degraded, and its rack needs a server.

No admission rule avoids that at the same sales. With as many racks as copies, each write needs a copy in the rack that has lost a server,
and that rack has sold more than it still has. Its servers cannot tell a future in which the tenants leave their grants empty from one in
which they fill them. The first allows the write; in the second, storing it fails a write within another grant, or drops an acknowledged copy.
