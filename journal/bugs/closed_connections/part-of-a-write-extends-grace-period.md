# A part of a write extended the 10 s after NBD_CMD_DISC

**Found by** default seed 810203449 at 6253bb2a.

**Symptom.** A client sent a write and `NBD_CMD_DISC`, and closed. 10.2 s later, with no completed request in between, that write replaced an
acknowledged one of another gateway.

**Cause.** The gateway was short of memory, and ran the write of an earlier connection in parts. Each part counted as a completed
request, and extended the grace period of that connection and of those that waited for it. So did a request that ended without a reply.

**Fix.** Only a reply extends it, as [documented](../../../docs/clients.md#writes-of-a-closed-connection). A write in parts now has the same
10 s as one that fits into memory.

**Test.** `ClosedConnectionTest.PartOfAWriteDoesNotExtendTheGracePeriod`.
