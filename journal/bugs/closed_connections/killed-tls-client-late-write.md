# A killed TLS client's write took effect after later reads

- **Found by:** an independent tester.
- **How it showed:** the client attached again and read zeros. Then 1 to 3 MiB changed to the data of its killed
  predecessor.
- **Cause:** the FIN waits behind unsent data, and only a takeover or a conflicting write made the gateway probe a
  connection.
- **Fix:** a new connection counts as a fence of each shard of its volume. It does not raise what a waiting write needs,
  so [attachments still starve no write](attachments-starve-tls-write.md).
- **Rejected:** counting each read of another connection as a conflict. That would also cover a reader that was
  connected before the close, for which the write stays concurrent. But a backup beside a TLS 1.2 writer would exhaust
  the writer's 44 probes. **Cost:** one round trip per TCP writer and attachment.
- **Tests:** `SecondConnection.ReadsNoLateWriteOfOneThatClosedBeforeItStarted`.

## The write that was already sent

At 00f993f, on an overloaded host, 1 of 32 blocks still changed. Overload was the wrong guess: one 4 KiB write on slow disks and
one lost FIN suffice. The probe stopped only the writes that were not sent yet, while one that was queued at the replicas landed
after the new connection's read or block status.

- **Fix:** a read waits for each overlapping write that was sent before the latest connection, until a majority has it.
- **A third case,** found by reading the code: the client had answered a probe before it closed, and the gateway saw that answer only after the
  new connection's read. Such a read now invalidates the running check. Invalidating it at each connection was rejected, because
  attachments would starve a distant writer again.
- **Cost:** the first fix scanned all pending writes for each read. The marked writes are a prefix of that list, so a read now looks at one.
- **Tests:** `NewConnection.*`, for whole and partial writes and trims, each followed by a read, block status, partial write or trim.
