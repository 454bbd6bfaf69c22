# A failed write hid a block, or took effect late

**Found by** recorded histories and the simulator; see [failed-writes.md](../../failed-writes.md).

**Symptom.** A failed write reached only A, and B and C then returned the previous contents. With A and B running, the block
failed reads. After the removal of C and the standby, it returned the failed write. With two copies and B's corrupt, the block
was lost. A move onto A alone waited for a gateway.

**Cause.** A member overwrote in place, so A could not show which version it had before.

**Fix.** The store retains what a write replaces until a watermark commits it. A seal lists what its fence saw, and a member
[skips](../../../docs/internals/replication.md#aborted-writes) every higher version.

| Option | Result |
|---|---|
| Keep only the previous version's number | Fails if B has missed that version. Not built. |
| Copy the retained contents back once a seal arrives | Built in an earlier attempt, whose undo log we reused. A member answers no fence while it undoes a long trim, and needs free space for the whole range. |
| Skip every void version | Loses data: a seal also covers acknowledged writes, whose rewrite may lack a write quorum. Not built. |
| **Skip the versions that no majority had** | Writes nothing, so it works on a full disk. The older rules remain for what cannot be skipped. |

What went wrong on the way:

- We first skipped only void versions. A write can have a majority in one block and lie below a failed rewrite in another, and it
  then appeared on its only holder (seed 877). The decision is now per block, whether or not the version is void.
- The next attempt returned the top version whenever a skipped one below it was irreversible. A synchronization that looked below
  an uncommitted write then copied an aborted one for good. The store now tells the two reasons for skipping apart.
- A version counted as aborted only if a read quorum lacked it. With two replicas and no voting standby, none ever does, and the
  write took effect once the standby gained its vote (`removals` seed 321). One member of every majority now suffices.
- While a seal existed, each handover between two gateways left one more undo entry, because a watermark releases only its own
  epoch. The handover now releases them.
- The first scripts passed without a fix, with the previous write as the shard's last one, because a new owner stores the tail again.

**On full members.** A write that a fence has seen but could not store again takes effect at its block's next successful read, or
never. No client can tell that from an immediate effect, unless a read has returned the previous contents first. Such a read now
aborts the write on a majority.

**Left open.** [Some void versions stay](../../../docs/internals/replication.md#void-versions-that-stay): beside older programs, on a
device without any free block, and in very long tails. Refusing the write instead would make sold capacity unavailable, and an
exact list of every tail would fill the metadata map. A seal that is rolled back across a reboot
[cannot be handled](../../../docs/internals/proofs.md#a-seal-that-is-rolled-back). Nor can one whose holders are all removed, unless
`server remove` stops recovering from that loss by itself. `old_gateway_seal_hides_block.py` and `survivor_misses_seal.py` are
expected failures.

**Cost.** Four record types and a required feature in the disk format. Each write adds an undo entry in memory, and 4 bytes per
replaced block to its journal record, but no device write. A seal grows by about 15 bytes, and 8 per extent of its tail. A
synchronization makes one more call per source and uncommitted write. A gateway sends one more frame per replica after 1 MiB of
writes, if no write is in flight.

**Tests.** `AbortedWrite.*`, `AbortedWrites.*`, `UndoLogTest.*`, `UndoLogCrashTest`,
`Corruption.FailedWriteDoesNotDestroyTheOnlyIntactCopy`, three cases of `SettlementTest`, and the scripts
`failed_write_hides_block.py` and `failed_write_returns_after_removal.py`. The simulator and the recorded histories no longer excuse
a late failed write or a hidden block.
