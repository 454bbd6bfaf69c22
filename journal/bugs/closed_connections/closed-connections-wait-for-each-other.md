# Two closed connections blocked a shard of their gateway for 12 s

**Found by** default seed 70010016, one of 20,000, at 6253bb2a.

**Symptom.** No request of one gateway to one shard ended, until the grace period of a connection expired and cancelled its write.

**Cause.** A cycle of four waits. Client A had sent a write and `NBD_CMD_DISC`. Client B had sent a write and its first read, and reset its socket.

1. B's write held the epoch, and waited for the end of B's input, which might hold a `NBD_CMD_DISC`.
2. B's reader had stopped at the first read, which waits for the writes of earlier closed connections.
3. A's write waited for the next epoch.
4. That epoch waited for B's write.

**Fix.** The reader inspects the final input during that wait, as it does while it waits for memory. Its one other wait, for the shards of
a large write, ends after 2 s.

**Test.** `ClosedConnectionTest.CloseCancelsWritesWhileTheFirstReadWaits`.
