# A slow reader lost its replies after DISC

**Found by** an independent tester. A client sent reads and `NBD_CMD_DISC`, closed its sending side, and read 1 MiB per
second. It was cut off after 10 s.

**Cause.** The end of the grace period closed the connection, although only writes can do harm later.

**Fix.** It closes the connection only if a write is in progress or about to start. Later connections do not wait for
the remaining reads.

**First attempt.** Exempting only a connection without unfinished requests still cut off one with more than 32 MiB of
reads.

**Cost.** Such a client holds its replies' memory as long as any other.

**Test.** `TransmissionTest.EndOfGracePeriodCancelsOnlyWritesAndDelaysNoLaterConnection`.
