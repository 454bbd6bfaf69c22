# Interrupted settlements filled the undo space

- **Found by:** about 1 in 800 seeds of `full_disks`; see [reserved space](../../reserved-space.md#failed-rewrites-accumulate).
- **Symptom:** on sold-out disks, deferred blocks failed reads and the shard took no writes, also after the absent server had returned.
- **Cause:** each rewrite stored another copy of the tail, and only a complete settlement freed them.
- **Fix:** a replica that lacks ample space compares a rewrite, or a reversible copy from a peer, with the last four versions of its blocks, and links the equal ones. The index counts a device block that several undo entries retain once. A rewrite that is refused may now leave some blocks stored, as an interrupted one always could.
- **Rejected:** links sent by the gateway. They need the version gate and a further round trip after a refusal, could share a corrupt block, and would not cover synchronizations.
- **Cost:** none in capacity, format or protocol. Such a rewrite takes up to four reads in place of its data write, or in addition to it. After a link, each undo entry of that object is compared with the others.
- **Limits:** a member that lacks the bytes still needs space for them, and standbys link nothing. The first link is still charged as a copy.
- **Evidence:** simulated only. Attempts to interrupt enough settlements of real processes with signals did not show the bug. Seeds 1 to 2,500 of `full_disks` pass with and without the fix; with it, they store 1,893 links.
- **Tests:** `SoldOutFleet.InterruptedSettlementsTakeNoFurtherSpace`, `UndoLogTest.FullDeviceCountsTheBlocksOfRepeatedLinksOnce`.
