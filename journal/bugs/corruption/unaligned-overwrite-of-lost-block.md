# A small unaligned write could not replace a lost block

**Found by** an independent tester. 8 KiB from the middle of one block to the middle of the next but one failed with
`EIO` if the block between them was lost.

**Cause.** Up to 32 KiB, one read fetched both edges and all blocks between them.

**Fix.** Only the edges are read.

**Cost.** A write of 3 to 8 blocks with two partial edges takes two reads instead of one.

**Test.** `Corruption.UnalignedWriteReplacesALostBlock`.
