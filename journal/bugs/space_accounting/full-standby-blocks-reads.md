# A full standby made a two-copy shard unreadable

**Found by** an independent tester.

**Symptom.** With one of two replicas dead, all reads failed once the voting standby had refused a write.

**Cause.** That of [the full replica](../failed_writes/full-replica-blocks-reads.md).

**Fix.** The same. A standby reports its lack of space as an overload, so a refusal counts as one for space if the reply
says that the standby is nearly full.

**Cost.** None further.

**Tests.** `SettlementTest.AcknowledgedWriteAboveARefusedOneStaysReadableOnAFullStandby`.
