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
- **Tests:** `SecondConnection.ReadsNoLateWriteOfOneThatClosedBeforeItStarted`,
  `tests/reproductions/killed_tls_client_late_write.py`.

At 00f993f, on an overloaded host, the script saw 1 of 32 blocks change in its fifth round. That is not diagnosed.
