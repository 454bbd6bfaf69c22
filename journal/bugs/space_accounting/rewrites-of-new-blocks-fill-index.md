# The rewrites of a long tail of new blocks filled a small disk's index, and its replica never caught up

- **Found by:** the simulator, in 1 of 7,000 default seeds ("unconverged shard").
- **How it showed:** a gateway crashed with 356 uncommitted writes on a 16 MiB disk. The next owner rewrote them, and the
  server restarted. Its synchronization then failed with "the block index is full" for as long as no gateway used the volume.
- **Cause:** a pipelined write left room for three rewrites of its own size. A write to an unwritten block has an undo entry of
  43 bytes, but each rewrite also retains an extent and a checksum, and takes 71.
- **Fix:** the admission leaves room for rewrites of the larger size.
- **Tests:** `UndoLogTest.IndexHoldsThreeRewritesOfPipelinedWritesToUnwrittenBlocks`.
