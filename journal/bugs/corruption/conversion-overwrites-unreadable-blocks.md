# The conversion to format 6 overwrote unreadable blocks

**Found by** a model-run tester, before the release. Blocks that were unreadable during that one start were lost for good, and a bad
sector in free space prevented every start.

**Cause.** The conversion read through the device of the recovery, which returns a filler for an unreadable block, and wrote that back.

**Fix.** The superblock lists the chunks that are still plain. One that cannot be read stays so, and each later start tries again.
No block of zeros is written, because that failed for a sparse file on a full file system.

**Cost.** The host can still read tenant data in such a chunk. A start fails while a chunk that it has to write rejects writes.

A third tester showed that one unreadable block in a chunk that a crash had interrupted prevented every start. That chunk cannot stay
half converted, so such a block is now skipped after seven attempts. That [lost it](resumed-conversion-loses-unreadable-block.md) at first.

**Tests.** `ScramblingTest.ChunkWithAnUnreadableBlockStaysPlainUntilALaterStart`, `UnreadableBlockOfAnInterruptedChunkCostsOnlyItself`,
`ConversionWritesNoBlockOfZeros`.
