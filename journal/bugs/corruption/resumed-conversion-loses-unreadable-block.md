# A resumed conversion lost a block that was unreadable for one start

**Found by** a model-run tester. The conversion to format 6 was killed in a chunk, and one block of that chunk was unreadable at the next
start. With one copy, that block failed its checksum for good.

**Cause.** The start skipped the block, and then forgot which of its sectors were plain. Keeping those bits is not enough, because they
would misread the block once the store has overwritten it.

**Fix.** The superblock also has 16 hashes of the plain chunk, each over every 16th block. Removing the readable blocks from them leaves
the hash of each skipped one. A read returns the restored block if it has that hash, and unscrambles it as usual otherwise. The first
start that can read the whole chunk completes it.

**Rejected.** A bitmap of the skipped blocks needs a superblock write before each overwrite of one, from the data path. A hash for each
block does not fit into the superblock's one sector, whose writes cannot be torn.

**Cost.** The later chunks stay plain until that start. If two unreadable blocks of the interrupted chunk are a multiple of 16 blocks apart,
the server does not start until one is readable or overwritten, and its error names them.

**Tests.** `ScramblingTest.UnreadableBlocksOfAnInterruptedChunkAreIntactWhenTheyReturn`, `OverwrittenBlockOfAnInterruptedChunkIsNotConvertedAgain`,
`InterruptedChunkWaitsForUnreadableBlocksThatShareAHash`. The tester's script read all 14,336 blocks on real processes.
