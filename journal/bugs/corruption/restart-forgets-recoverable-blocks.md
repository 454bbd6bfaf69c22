# After a restart, one lost block stopped the salvage of others

- **Found by:** an independent tester, as a gap in [an earlier fix](move-waits-for-lost-blocks.md).
- **How it showed:** 399 of 400 sectors of a drained server recovered. After its removal, 144 of those blocks were lost.
- **Cause:** the scan for the blocks beyond the persisted 256 ran only while no block was suspect. The source counted as
  searched meanwhile, and so as drained.
- **Fix:** the scan takes turns with the repair, and no peer counts as searched until it has ended.
- **Left:** beyond 65,536 irreparable blocks of one replica the scan waits. The source is then kept, and its drain does not end
  until enough of them are overwritten.
- **Tests:** `LostBlocks.OneThatStaysLostDoesNotStopTheSalvageAfterARestart`, `tests/reproductions/restart_forgets_recoverable_blocks.py`.
