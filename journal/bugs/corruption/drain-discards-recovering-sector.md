# A drain discarded a sector that recovered later

- **Found by:** an independent reviewer.
- **How it showed:** one block of a pool with one copy was unreadable during a drain. It stayed lost after the fault had ended.
- **Cause:** a peer that answered with a read error counted as searched, so the manager released its grant.
- **Fix:** a leaving member whose own copy is corrupt or unreadable stays a [salvage source](../../lost-blocks.md), until the block is
  repaired or overwritten, or the server is removed. One that has only a lost block marker is released, or each move would add
  a source. The manager tells a draining server which of its sources have been searched, and those do not delay `drained`.
- **Rejected:** keeping the source while it reports corrupt blocks itself. It can notice the recovery before the replica does.
- **Cost:** the source keeps its capacity meanwhile. Two new fields in the messages between managers and members.
- **Tests:** `LostBlock.DrainedServerRepairsTheBlockWhenItsSectorRecovers`, `tests/reproductions/drain_discards_recovering_sector.py`.
