# A failed write replaced an acknowledged one after restarts

**Found by** an independent tester.

**Symptom.** A block read as its acknowledged value after a write had failed, and as the failed write after a restart of
a replica and the gateway.

**Cause.** A member stores a seal without the watermark. After a restart its watermark was below the seal, so the next
seal also covered the acknowledged versions in between. One of them lay under the failed write and was not stored again.

**Fix.** A seal starts at a watermark, so `CommitState` advances its watermark to the start of its last seal. Storing the
watermark with the seal was rejected, because it would not repair the seals that are already on disks.

**Cost.** None.

**Test.** `CommitState.SealWithoutAWatermarkSettlesTheVersionsBelowIt`.
