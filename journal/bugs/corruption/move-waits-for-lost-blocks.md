# A move waited for an absent member beyond 256 lost blocks

- **Found by:** the developers, who listed it as a [limit](../../lost-blocks.md).
- **Cause:** a member persists 256 suspect blocks. After a restart it would have repaired those and released the salvage
  source of the others.
- **Fix:** a full record stands for any number of further blocks. The member then keeps its salvage sources, and reads all its
  blocks. A suspect block is now also persisted before its marker, because a crash between
  the two released the source.
- **Cost:** one read of the replica after such a restart.
- **Test:** `LostBlock.RepairEndsWithMoreLostBlocksThanAMemberPersists`.
- **Open:** a move still waits if the corrupt version is unsettled (`tests/reproductions/move_waits_for_unsettled_block.py`).
  The absent member may show that it was never acknowledged. A marker would have to record that, and the repair would need the
  disk state of each salvage source before it accepts an older version. This was not built. Without that record, a repair would roll back
  a write whose other holder is removed, which `Corruption.SalvageSourceWithALowerVersionDoesNotRollBackALostWrite` forbids.
- **Failed attempt** (commit 240fa8de, reverted): a marker for every unsettled version that is not void, with the absent member as a
  salvage source. The script passed, and so did the client's existing tests. A new test in that commit showed a loss: if the corrupt write had
  failed, its block stayed unreadable after the absent replica returned with the acknowledged contents. A move that waits is less harmful.
