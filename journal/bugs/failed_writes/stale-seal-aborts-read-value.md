# A seal that never reached a majority aborted a value that was read

**Found by** an independent tester. [Aborted writes](failed-write-hides-block.md) had introduced it.

**Symptom.** A healthy pool returned write 2, and then write 1 for good.

**Cause.** Write 2 reached only A, and the seal of gateway 1 only C. That gateway's next fence merged the seal back from C. C was
replaced, the repair copied write 2 to every replica, and a complete fence of gateway 2 left it valid. Gateway 1 then returned and
delivered its seal. We had assumed that a complete fence sees every seal, and overlooked the memory of gateways.

**Fix.** A gateway begins each config without the seals above its watermark. Its fence learns those that a majority has again.

**Rejected.** Storing the tail again after every complete fence: full members cannot, and older gateways do not.
Discarding the seals with every epoch: writes then failed while most members had a full metadata map.

**Left open.** A dropped member that returns after the loss of a majority could deliver such a seal too. That is from reading the
code, and was not reproduced.

**Cost.** None.

**Tests.** `AbortedWrite.SealOfAMinorityDoesNotAbortAValueThatIsReadLater`, `stale_seal_aborts_read_value.py`.
