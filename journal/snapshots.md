# Snapshots

**State: only the control plane and the control block exist.** The program has no task runner, so every snapshot request fails as
unimplemented, and no command or export offers one. The data path below is a design that was checked by models, not code.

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
| Copy after the write | 7 | No added latency within the budget. The first stage, and the fallback. |
| **Link after the write** | 3 and a journal record per replica; 5 with a dead replica or a hedge | The goal. A link is a write whose payload is a reference to a retained version. |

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
each with a new identifier. A deletion removes the record, and a background task clears the slots.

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

## Traps for the data path

- `release_epoch` and `record_committed_versions` bypass `advance_watermark`. They must respect the queue of unpreserved writes too.
- `rewrite_contents` turns never-written blocks into tombstones, and joins zero extents. It must keep their kind (hole, zeros, unreadable or
  inherited), which is in the two low bits of the sequence. `start_write` tests `== kMaxSequence`, so skipped numbers need a margin.
- `MemberAgent::record_layout` refuses addresses beyond the volume, and `corruption_status.cc` omits them. A member may accept a slot or the
  control block only once its durable catalog has the slots. Otherwise a rebuild from it could forget them.
- `write_blocks` resends across epochs, and `RangeLock` completes a write that a later one covers. Background writes may use neither.
- Tenant writes may use only half of the tail limit, or back-pressure deadlocks the task that shortens the tail.
- Do not skip the settlement's probe of the slots. After a seal is dropped, the undo log can expose a failed write below the cut. If a reply
  shows that the previous version was released early, use the settlement's procedure.
- A control block that is lost on every copy ends that shard's snapshots, and is reported. It must not block the shard's I/O. One that is only
  unreachable is retried.
- A rebuild can revive the `READY` record of a deleted snapshot, and a shard whose loss was accepted can lack entries. A read must fail unless
  the cut is visible, and must not take a later slot's entry for a lost one.
- A shard that a volume gains by a resize has no cut of the earlier snapshots, and none of their blocks.
- Entries without data take index rows but no allowance. `is_unwritten` skips tombstones, which is wrong for clones.
- For links: recovery must not verify a link's data, because `detect_torn_data` would take an old corrupt block for a torn write. A lost block
  marker must be recognized by its magic and grant alone. The replay of the set of shared blocks is not idempotent.

## The interface that the data path must implement

Implement `pool::TaskRunner` (`src/pool/snapshots/task_runner.h`). Install one per server with `ComponentFactories::make_task_runner`, and run a
`pool::TaskPoller` in each gateway for each pool that it serves. Tasks may run twice, concurrently and arbitrarily late, and may be cancelled at
any suspension point. A task's `snapshot_ids` are the `PENDING` and `READY` records of its volume.

**`CUT`**, for all shards of the task's volumes:

1. Open an epoch in every shard, and read any deferred blocks.
2. In one step of the event loop, take each shard's next sequence as its cut, and queue a control write.
3. Once every write below the cut is committed and preserved, call `ControlBlock::add_cut()` with the task's revision, and commit the block.
4. Succeed only if this call has added every cut itself, in the epochs of step 1, within 8 s.

**`CLEANUP`**, for every shard of the task's volume, also one without a control block:

1. Call `apply_catalog()`, and commit the block. Continue if the revision is not new.
2. Clear each dead slot with one hole write. Merge each hidden slot into its predecessor, in batches: first clear the entries that the predecessor
   has; then copy, commit the control block, and clear.
3. Call `remove_cut()` for each empty slot, and commit the block.
4. Succeed once only visible cuts remain.

**A write** preserves its previous version in the first of `list_write_cuts()` if that version is below that cut. A settlement
probes all of these slots instead. **A read** searches `list_read_cuts()`, and then checks that the control block still has the same
version. All take `slot_blocks` from the control block, and addresses from `get_slot_blocks()`.
