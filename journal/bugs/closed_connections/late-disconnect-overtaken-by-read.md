# A write before a late `NBD_CMD_DISC` took effect after the next connection's read

- **Found by:** the [simulator](../../simulated-front-ends.md), in 6 of its first 200 seeds with NBD clients.
- **How it showed:** a TLS client sent a write and `NBD_CMD_DISC`, closed, and connected to the same gateway again. It read the
  previous contents, and later the write.
- **Cause:** the new connection waits only for connections whose close has arrived. The old one's close arrived later. Its write
  then failed the probe, but counted as confirmed, because the reset came within the grace period. Only a later *write* of the
  block prevented that.
- **Fix:** a connection waits for closed ones again before its first read. After that read, the grace period of an earlier
  connection replaces the probe only if that connection has been shown open since.
- **Rejected:** cancelling after every later handshake drops the write of a client with two connections
  ([earlier bug](tls-disc-write-dropped.md)). Probing all earlier connections at each handshake uses up the probes of idle ones.
- **Cost:** a TCP client that closes without awaiting its replies may lose such a write although the read was of another block.
- **Tests:** `ClosedConnectionTest.DelayedCloseStopsWriteAfterReadOfLaterConnection`,
  `ClosedConnectionTest.FirstReadWaitsForWritesWhoseCloseArrivedAfterTheHandshake`, and the planted bug `nbd.ignore_later_read`.
