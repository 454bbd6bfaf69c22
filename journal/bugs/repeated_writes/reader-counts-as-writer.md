# A snapshot, a flatten or a reader closed the connection of the only writer

- **Found by:** model-run testers.
- **Symptom:** after a partition, the only gateway logged "another gateway wrote the same block", and closed its NBD connection.
- **Cause:** another owner had stored the block's previous contents, or a clone's source, under a higher version.
- **Fix:** a version is no conflict while the shard's [last writer](../../last-writer.md) is the one that sends the write again.
- **Cost:** that of the record. The fence of the only writer no longer reads the blocks of its pending writes.
- **Tests:** `LastWriterTest.SettlementOfAReaderIsNoConflict`, which was `KnownIssueOfDeposedWriter`.
