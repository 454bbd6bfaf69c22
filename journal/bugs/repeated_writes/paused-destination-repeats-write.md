# A migration's destination repeated a queued write that its source had run

- **Found by:** a model-run tester, with QEMU, against the first version of the [last writer](../../last-writer.md).
- **Symptom:** a guest migrated to a paused QEMU while its gateway was down. The source then ran its queued write, an NBD client overwrote the block, and the destination ran the write again.
- **Cause:** the destination took a ring without a started request for proof that nothing had run.
- **Fix:** it compares the blocks unless the shard's record names a guest, or is that of a 0.5.0 gateway.
- **Cost:** a write that is queued at a migration can fail if an NBD client, or several writers, wrote its shard last.
- **Left open:** another guest as the second writer, in `KnownIssueOfPausedDestination`.
- **Test:** `PausedDestination.DoesNotReplaceAnNbdClient`.
