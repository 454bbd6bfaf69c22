# The 10 s after NBD_CMD_DISC restarted when a waiting connection began

**Found by** an independent tester. A gateway was paused right after a handshake. The client sent a write and
`NBD_CMD_DISC`, and closed. 25 s later the resumed gateway stored that write over an acknowledged one.

**Cause.** The time at which the client was last seen connected was set, without a check, when transmission began.

**Fix.** It comes from a check before the last handshake reply. No cost.

**The timer stays.** Two histories look the same to a gateway that fences a shard for a client which has closed after
`NBD_CMD_DISC`: another gateway wrote the block before the client sent its write, or after it closed. The NBD protocol
requires the write in the first, and it replaces a later one in the second. Without the timer, one would have to drop
such writes whenever the block was last written through another gateway or before a restart, which is plain use.

**Test.** `ClosedConnectionTest.PauseOfWaitingConnectionCountsTowardItsGracePeriod`.
