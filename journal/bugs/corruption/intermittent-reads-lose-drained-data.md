# Intermittent read errors made a drain replace intact blocks with lost block markers

**Found by** an independent tester: half of the reads of a disk failed for 8 s, and a drain lost 2 to 4 of the 2,048 blocks
of a pool with one copy.

**Cause.** Two failed reads around one successful read of a superblock counted as an unreadable block. Recovery had the
same rule, and could drop an acknowledged write as torn.

**Fix.** Reads and recovery share `retry_read`. A block is unreadable after seven failures, with a successful probe between
each two; one failed probe makes it an outage, which loses nothing. The probe also reads the end of the device, because a
cache is likely to hold the superblocks. At the worst rate of independent failures, one read in 4,000 still counts as loss
(computed). A drain loses a block only if the reads of its batch, of the block and of the later search all do.

A sector that fails every read during the drain and recovers later was [fixed separately](drain-discards-recovering-sector.md).

**Cost.** Each read of a bad sector makes seven attempts instead of two.

**Tests.** `StoreReadErrorTest.FailuresThatAlternateWithSuccessfulReadsAreNoDataLoss` and
`OutageBehindACacheOfTheSuperblocksIsNoDataLoss`.
