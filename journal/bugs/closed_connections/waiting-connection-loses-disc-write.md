# A write before DISC was dropped while its connection waited

**Found by** an independent tester. A client connected behind a closed connection with 15 s of writes, sent a write and
`NBD_CMD_DISC`, and was cut off after 11 s.

**Cause.** Its grace period ran although the gateway did not let it start.

**Fix.** The progress of the connections for which it waits counts as its own. Over TCP, the age of the last proof is
measured at the FIN, not at the later reset.

**Cost.** None.

**Test.** `ClosedConnectionTest.ProgressOfAnEarlierConnectionExtendsTheGracePeriod`.
