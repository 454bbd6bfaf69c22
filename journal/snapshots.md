# Snapshots

[docs/internals/snapshots.md](../docs/internals/snapshots.md) describes the result.

## Problem

A tenant's mistake cannot be undone, every backup is a full one, and 50 VMs need 50 copies. A snapshot must survive what an acknowledged
write survives, pause nothing, and cost a tenant almost nothing. There is no primary that could order a copy before a write: a gateway
sends each write to all replicas at once.

## Decision

**A tenant write is sent and acknowledged as before. Afterwards, the owner moves what it replaced from the undo log to a snapshot
address. The watermark does not pass the write until that is committed.** The undo log already retains replaced blocks until the
watermark passes, without device I/O, so a snapshot only has to claim them in time.

| Option | Device units of a first overwrite, three copies | Result |
|---|---|---|
| Copy before the write | 7 | Three device latencies in the tenant's write. |
| Relink atomically with the write | Not modelled | Needs a probe first. Synchronization copies the two addresses separately, so the settlement would still need its new step. |
| Members displace old versions themselves | Not modelled | Every member and every synchronization must know every cut. Void versions can win in a slot, and old versions lose to the tombstones of a reused slot. |
| Layers | Not modelled | Live reads search, and live data depends on merges. |
| Copy after the write | 7 | No added latency within the budget. The fallback. |
| **Link after the write** | 3 and a journal record per replica; 5 with a dead replica or a hedge | Chosen. A link is a write whose payload is a reference to a retained version. |

An object has 2^32 block addresses, which are divided into ranges of `slot_blocks`: 56 GiB, or twice the volume's largest part in one
shard if that exceeds 56 GiB. Range 0 is live, and the other 291 are *slots*. A snapshot's *cut* in a shard is a version, and its slot has
an *entry* for each block that was overwritten before the next snapshot. The *control block* lists the cuts. Entries and the control block
are ordinary versioned blocks, so synchronization, standbys, scrub and repair do not change.

1. No watermark or seal passes a live write above the newest visible cut until its block has a committed entry, in that snapshot's slot
   or a later hidden one. This includes a settlement's rewrites.
2. A snapshot's block is the live block if its version is below the cut. Otherwise it is the first entry in its own or a later slot.
3. One task per epoch writes the slots and the control block. Nothing that it decided is resent in another epoch.
4. A control write precedes every clearing of entries. A slot is cleared before it is reused.
5. The applied revision never decreases.

Snapshot space is to belong to the pool and follow use. Fixed shares per shard were rejected: with 1,356 shards and skewed synthetic
writes, the first share filled at 45% to 65% of the total. A snapshot is saved data, so only an expendable one may ever expire.

## What the models showed

A replica-level Python model has three replicas and a standby per shard, lost and reordered messages, hedges, competing and crashing
gateways, power loss, replaced disks, settlement, merges and expiry. It passed 17,600 seeds and caught all 28 planted bugs. With links, a
first overwrite took 3.02, 3.05 and 3.42 device writes instead of 3.00, at 32, 16 and 8 writes a second per server, and no more time, also
with a dead replica. At lower rates it exceeds 1.15 times, by at most four journal writes a second.

The model simplifies seals, and omits corruption, deferred blocks, even copy counts, multi-block extents, journal recovery and capacity. It
does not show the index row and three small requests of each first overwrite, or the settlement of a tail that is two to three times as long.

## The control plane

A creation commits a `PENDING` record, confirms the catalog, assigns the cut, commits `READY` and confirms again. It makes three attempts,
each with a new identifier. For 10 s, an attempt that a new config or owner interrupts does not count: the end of one move could use all three. `READY` must reach as many racks as a write, or a recovery that keeps every write could lose the snapshot (one seed). A deletion removes the record, and a background task clears the slots.

| Question | Choice | Rejected, and why |
|---|---|---|
| Where are the records? | In the volume's layout. Deltas to members, metadata admission, the deletion of a volume and the rebuild then need no new code. | Separate records would need each of these again. They would make a change independent of the volume's other snapshots; see the figures. |
| How is a retry recognized? | A creation by the `request_id` in its record, and a deletion by `snapshot_id`. | The header's 64 latest requests: frequent snapshots would displace those of volumes, and a rebuild loses them. A very late copy can now create a deleted snapshot anew, which destroys nothing. |
| How does a new manager know what to clear? | `removal_revision` above `cleaned_revision`: 18 bytes per volume. | A deleting state per record keeps names and the limit occupied while a shard is unavailable, and cannot describe cuts whose records a rebuild has lost. |
| When may a task start? | After its catalog is confirmed. Members then know the slots, and a deletion is as durable as any change before data is cleared. | At the commit, which saves one round trip to the members. |
| Concurrent creations of one volume | In turn. No cleanup starts meanwhile, but a running one continues. | By invariant 5, a shard refuses the older of two cuts that arrive out of order. |
| Which runner? | The polling gateway that serves most of the volumes. The manager's server takes over after 2 s of silence, at once if there is no such gateway, and for the last attempt. | Always waiting 2 s would delay every snapshot of a detached volume. |
| How does a gateway poll? | It finds the manager, and then calls it directly: 84 segments per idle minute. | `call_leader()` keeps asking the other voters during a held call: 1,370 segments. |

Figures, simulated, with a runner that takes 1 ms per shard and does no I/O. A creation takes 11 ms. For one creation, deletion and cleanup,
six servers send 62 KB with 2 volumes, 50 KB with 2,002, and 444 KB if the volume has 255 other snapshots.

The control block holds all 291 slots if each cut is a million revisions, one config and 200 million writes after the last. It holds 205 if
a rebuild precedes each cut. Only a new cut can lengthen the encoding, so a full block never refuses a deletion.

### Cases that the design missed

- **The deletion of the last snapshot does not free the addresses.** A resize would expose old entries as live blocks, and the clearing would
  then erase live data. The limit on resizes therefore lasts until the cleanup is committed. A paused runner cannot add its cut afterwards,
  because the cleanup has raised the revision in every shard.
- **A resize between the record and the cut** gives a snapshot that lacks acknowledged writes beyond its size. Such an attempt is repeated.
- **A rebuild can lose a record whose cut exists.** Every volume that has ever had a snapshot is cleaned after a rebuild. The configs'
  `rebuild_revision` decides that, so the rebuild rewrites no volume.
- **A wrong guess: that `slot_blocks` may be stale while the slots are empty.** After a resize and a rebuild, the slots counted as in use, and a
  new snapshot would have shared its addresses with live blocks. A resize now moves empty slots.

## The data path

### The settlement does not wait

The model creates a tail's missing entries before the seal, because its seal releases the retained versions. The real one releases only up to
the watermark. So the real settlement seals as before, and holds the watermark while requests are served.

| | Before the seal | After it, with a held watermark (chosen) |
|---|---|---|
| Time before the first request | Four more round trips, and a commit | Unchanged |
| An entry that does not fit, or whose source is unreachable | A second kind of deferred block | The same hold. Writes stop at the tail limit, and reads continue. |
| An unsettled control block or entry | Must be detected and stored again | Ordinary reads handle it. |
| Copies of an entry | A majority, or reads would wait | Always a write quorum |

With a majority, a returning replica would release its retained version before it has the entry. If the other two were destroyed then, a recovery
would keep every acknowledged write and lose the snapshot. The held watermark needed four further rules:

- **No seal is dropped while a tail is held.** A failed write would reappear below the cut. The next cleanup drops it.
- **A synchronizing replica copied void versions as irreversible,** and so lost what was below a sealed write. Found by reading; no seed of 400 shows it.
- **Each epoch stored the whole tail again, and nothing was released.** 3 of 2,500 seeds filled a grant with copies of the same entries, and
  then could never finish. A seal above the rewrites now marks them as settled, the members release replaced entries before the watermark, and an
  entry is stored again by a link to itself, which needs no space.
- **A synchronization divided a void extent into regions of 1,024 blocks.** The clearing of one slot became 14,336 requests and index rows, which
  filled small disks in 3 of 900 seeds. It now resolves a fully listed range whole. Long trims had the same cost.

Two bugs surfaced only after some thousand seeds:

- The release of entries named ranges of versions between the live writes that a member had. A store applies a release with its next commit, so it also
  released a live rewrite that was still queued there, and a synchronization spread that. It now names each version.
- The repair of a corrupt write that was never acknowledged keeps its version and restores the previous contents. A data entry thus became a zero
  extent of an arbitrary kind, which could have read as zeros. Data in a slot now gets the sequence of a hole.

### Other choices

| Question | Choice | Why |
|---|---|---|
| A read of a write that has no entry yet | It reads the retained version, and then probes the slots again. | The design waited for the entry, which takes 250 ms with a deferred link, and forever without a write quorum. |
| Data in the first request of a read | No: probes, and then a fetch by version | It costs a round trip, but no device read for a changed block. A corrupt live block cannot fail the snapshot. |
| A link that lacks a write quorum | Data under the same version | 5 device units with a dead replica. A new version would take 7. |
| An exhausted allowance | Only the manager expires snapshots. | The owner needs no holds and no second way to hide a cut. |
| Which gateways poll? | Each with an attached volume, after 0.5 s | If only volumes with snapshots polled, the first snapshot would take their shards over. |
| A lost control block | The owner writes an empty one, but not while an absent server may have it. | If a copy became readable later, its cuts would lack entries, and a read could take a later slot's. |

### Figures

Device write units per request, simulated: three copies on disks of 256 MiB, uniform incompressible writes (`FirstOverwrite` in `cluster_test`).

| Full | Request | Writes a second | Without a snapshot | First overwrite | Ratio |
|---|---|---|---|---|---|
| 50% | 4 KiB | 100 | 3.12 | 3.19 | 1.02 |
| 85% | 4 KiB | 100 | 3.23 | 3.21 | 0.99 |
| 50% | 16 KiB | 100 | 3.93 | 4.04 | 1.03 |
| 85% | 16 KiB | 100 | 4.06 | 4.26 | 1.05 |
| 85% | 4 KiB | 10 | 9.59 | 14.26 | 1.49 |
| 85% | 4 KiB | 1 | 18.88 | 23.31 | 1.23 |

The last two rows include the background writes of idle servers. They miss the target of 1.15 by at most 16 units a second and server.

With a snapshot of every volume each minute, `peak_rack_silence` missed 0 of 144 windows in each of two seeds, as without. Full redundancy took 9.1
and 9.2 s instead of 8.0 and 8.3 s (simulated, `slo_benchmark --snapshot-interval-s 60`). Its disks were tripled for both runs, because the
smallest allowance of 16 MiB per shard does not fit disks of that scale.

| CPU time of overwriting a preserved block, real processes | Over a volume without snapshots |
|---|---|
| Members search the undo log after the write | About 10% |
| They look at the index before it | About 6% in a profile, two thirds of it in that lookup |
| The owner also remembers preserved blocks | Within the noise: 133 to 162 µs against 140 to 155, in four alternating passes on a busy host |

A first overwrite takes about twice the CPU time of another write, because each link is a request to each replica. Batching the links of a
shard into one frame is the next step, and was not tried.

### What the simulator catches

Seeds catch 21 of 27 planted bugs, each within 130 seeds. Directed tests catch `keep_unlisted_entries`, `release_entries_by_range`, `copy_void_version_as_final` and `trust_entry_on_majority`.
Directed tests also catch the last two. `merge_without_control_write` needs a whole merge batch between two probes of one read, and
`prior_version_ignores_seals` a member that misses a seal and then receives a write of that block before the next fence.

### Open

- Data that is sent for a link is charged to the members' shares, but not to the gateway's budget.
- For clones: a tenant's trim must get the kind *zeros*, and `is_unwritten` must not skip its tombstone.
