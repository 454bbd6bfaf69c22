# The move to the shared file lost a host record

**Found by** a model-run tester, on real processes. In three cases the first start of 0.6.0 missed an old disk, and reads
returned overwritten data: the system disk was full, each of its syncs took 2 s, or an earlier trial had run as root.
In a fourth, one damaged block of the server's file erased the record.

**Cause.** The read of the record also [moved it](../../host-record-group-sync.md) to `records`, with seven syncs within one
timeout. Any failure discarded the record that had been read. Root created `records` with mode 0600, and the service user's
file then forwarded to a file that this user could not open. The forwarding record had only one slot.

**Fix.** The read needs no space and no sync, and its result always counts. The move belongs to the following sync, whose timeout
only delays the writes. The record stays in the server's file if the copy fails, or if either file belongs to another user.
Both slots hold the forwarding record.

**What remains.** Damage to the first block of a region, which names its server, loses that record.

**Cost.** Such a server syncs its own file, as in 0.5.0.

**Tests.** `HostRecord.StalledSyncAtTheStartHidesNoOldDisk`, and `HostRecordFileTest`: `ReadNeedsNoSync`,
`RecordStaysInTheServerFileIfTheSharedFileFails`, `RootKeepsTheRecordInTheFileOfAnotherUser`,
`RecordSurvivesTheDamageOfEitherForwardingSlot`.
