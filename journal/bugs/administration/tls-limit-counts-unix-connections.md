# Unix connections used up the limit of TLS connections

**Found by** an independent tester. With 256 local clients of a pool, its first TLS client was refused.

**Cause.** One counter served both transports.

**Fix.** It counts only TLS connections.

**Cost.** None.

**Test.** `TlsTest.UnixConnectionsDoNotCountTowardTheLimit`.
