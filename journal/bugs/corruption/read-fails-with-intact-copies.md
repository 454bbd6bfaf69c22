# A read failed although each block had two intact copies

**Found by** an independent tester.

**Symptom.** Each replica had another corrupt block within one read, which failed at once.

**Cause.** One bad block excluded its holder for the whole range.

**Fix.** The read is split into single blocks before any holder is excluded.

**Cost.** None for intact ranges.

**Tests.** `Corruption.ReadCombinesReplicasThatEachHaveAnotherCorruptBlock`.
