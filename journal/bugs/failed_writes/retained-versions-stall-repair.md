# Retained versions of committed writes stalled a repair

**Found by** an independent tester. The [undo log](failed-write-hides-block.md) had introduced it.

**Symptom.** With one replica down, two gateways wrote one block in turn 8,000 times. The repair of that block had not ended after
45 s, and reads on its servers took up to 2.3 s.

**Cause.** While a seal existed, a member released no version of an earlier epoch, so each epoch left its last writes in the undo
log. A synchronization made calls for each of the n versions, and each call took O(n^2).

**Fix.** A handover releases its epoch. An epoch that ends otherwise leads to a seal, which carries all earlier ones, so the member
then releases every version below its watermark that is neither aborted nor deferred. Only failed writes can still accumulate. A
lookup now takes O(n log n), and a synchronization makes no call for a write that it knows to be aborted.

**Cost.** One journal record per handover or seal, in a later commit.

**Tests.** `AbortedWrite.HandoversUnderASeal*`, `AbortedWrite.TakeoversUnderASeal*`, `retained_versions_stall_repair.py`.
