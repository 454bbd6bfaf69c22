# An unaligned write of a closed connection took effect after later reads

- **Found by:** an independent tester, by reading. A unit test confirmed it.
- **How it showed:** a client reconnected while its unaligned write was reading the rest of a block. The new connection read the
  previous contents, and the write then replaced them.
- **Cause:** the gateway [checked the old connection](killed-tls-client-late-write.md) before that read, which can take 25 s.
- **Fix:** the read comes first, so nothing suspends between the checks and the write.
- **Rejected:** checking again after the read. Frequent attachments could then starve the write.
- **Cost:** a write whose client is silent for over 1 s reads its blocks again.
- **Test:** `SilentClient.UnalignedWriteAwaitsConfirmationAfterANewConnectionDuringItsRead`.
