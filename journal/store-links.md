# Links, and what snapshots do to the store's layout

Continues [snapshots](snapshots.md) and [store-cells](store-cells.md). Figures are **simulated**, one run each.

## Problem

A first overwrite after a snapshot must keep the replaced block. Copying it costs 7 device units for 3. The block is already on the device, so a
journal record can name it under the snapshot's address.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What is a link? | A write record with a flag, whose runs and checksums come from its sources. Versions, the undo log and admission need no new case. | A record type with its own rules. |
| How are references counted? | A map of the further references of each shared block, in the checkpoint as of its start. | A set, and a refusal of the third reference. A settlement's rewrite of a link has three, and a count is no more code. |
| What if a pending record frees the source? | The link waits for that commit, and looks again. | Resolving through the pending records, which repeats the logic of the undo log. |
| Does a link count toward the capacity? | As a copy. Defragmentation may separate the references, and a replica that got the data instead has the same usage. | |
| How does it avoid a commit? | It waits in a list that the next other change, or the confirmation, puts ahead of itself. The order of changes stays as it was. | A second queue with its own admission. |

Recovery does not verify a link's data, because an old corrupt block would pass for a torn write and take later commits with it.

## Cost of a first overwrite

`store_benchmark units --device-mib 2048 --snapshot-share 0.1 --defragment false`, at 1,000 requests a second on 2,700 IOPS. The snapshot adds 10% to the fill.

| Units per write, aligned | Other writes | First overwrites |
|---|---|---|
| 4 KiB, 50% full | 1.01 | 1.06 |
| 16 KiB, 50% full | 1.26 | 1.30 |
| 4 KiB, 78% to 86% full | 1.55 | 1.57 |
| 16 KiB, 78% to 86% full | 2.14 | 2.17 |

## The bound with snapshots

The old block stays in its cell, so the new one is a stray, and later writes over it need several write-backs. A cell that is replaced whole does not
become free either. The table has the measured cost over the bound, on 64 MiB that are 77% full, after first overwrites of 4 KiB have linked a tenth of the blocks.

| Size of the later writes | 4 KiB | 8 KiB | 16 KiB | 32 KiB | 64 KiB | 256 KiB |
|---|---|---|---|---|---|---|
| At once | 0.85 | 1.02 | 1.17 | 1.10 | 1.08 | 1.64 |
| After 300 s of light load, before | 0.92 | 0.98 | 1.09 | 1.04 | 0.99 | 1.57 |
| **The same, and sparse cells are evacuated** | 0.86 | 0.93 | 0.96 | 0.96 | 0.91 | 0.98 |
| The same at 85% full, so 94% with the snapshot | 0.88 | 0.93 | 0.96 | 0.96 | 0.92 | 1.00 |

The defragmenter moved each live cell to a free one, and then took the snapshot blocks that stayed behind for a sparse cell at its home. It never
moved those, so it ran out of free cells. It now spares only the sparse cells that have a reservation. A link also gives the waiting block another home at
once, and these blocks count toward the next pass.

**The bound is missed until that pass ends,** and on a disk that takes snapshots faster than its idle time gathers them. We know no way around that:
a first overwrite either leaves a stray, or moves the old block for a read and a write, which is twice the cost that it may have. Swapping the two blocks in
idle time would take about 4 units per block instead of about 8 (calculated), and was not built.
