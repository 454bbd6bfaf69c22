# A snapshot lost a block whose only intact copy was absent

**Found by** about 1 in 1,000 seeds of `--focus snapshots`. Directed tests then found two more cases.

**Symptom.** A block was corrupt on two replicas, the third was absent, and the tenant overwrote it. The snapshot's reads of that block failed for
good, although the third server returned.

**Cause.** A link refers to stored contents without reading them, and a repair looks for a block under its present address.

| Case | How the intact copy was lost | Fix |
|---|---|---|
| A repair had replaced the server | The entry was a link to corrupt blocks and a marker. The salvage source never had that address, and the overwrite ended its retention. | A member refuses a link to a suspect block, which stays suspect while its retained version is corrupt. The owner reads that version from the salvage sources, and waits for an absent one. |
| The server restarted | The link had reached only the corrupt copies. The next history linked the entry to itself, and released the source. | A deferred entry above a hole is linked anew to its source. |
| The same, in a merge | The merge found an entry in the predecessor, and cleared the source. | The same. A hidden cut is removed only after the watermark has passed its merge, so the next slot is that source. |

The manager now also renews a config whose salvage source is gone, and marks one that is removed and silent, because the owner would wait forever.
A removed server stays a salvage source, and `cluster recover` finds nothing to recover; only a test with a real manager showed that.

The first version of this fix left the pool degraded in 3 of 2,000 seeds, after a successful salvage. It kept a block suspect below any uncommitted
write, and a sealed write stays so. It now considers only writes above the watermark. If no tenant uses the volume when the server returns, the manager opens an epoch.

**Cost.** The shard's writes to that volume stop at the tail limit until the server returns or is removed, as they already did while it was a replica.

| Rejected | Why |
|---|---|
| Refuse the tenant's write | It must read first, in every repair. The overwrite can also precede the discovery of the corruption. |
| Store no marker in a volume with snapshots | One corrupt block would stop the repair of its shard, and the marker can precede the first snapshot. |
| Salvage an entry from the live address | The source may have missed a write below the cut, and the entry does not record its original version. |
| Keep that version in the marker | A corrupt copy has no marker. |
| Merge by copying | 4 device units per block, and a deletion would need space. |

**Reads that timed out.** A settlement halved an unreadable range, and each level waited 500 ms for the absent member. A manager's runner and a
gateway then deposed each other before either had settled. The range is now divided into 64 parts, and an owner that knows of an absent replica reads
before it links. With an unreadable link of 64 blocks, a takeover takes 2.5 s instead of 5.3 s (simulated), of which 1.3 s precede the settlement.

**Tests.** `AbsentIntactCopy*`. The simulator had not required snapshot reads after any corruption. It now judges the control block and the
address of the contents as it judges a live block.
