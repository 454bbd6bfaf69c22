# SIGTERM lost replies that were already in the kernel

**Found by** an independent tester. A TLS client on a slow link lost reads that the gateway had answered.

**Cause.** The gateway closed once the kernel had the replies. The client's next request drew a reset, which discarded
them.

**Fix.** The socket stays open until TCP has acknowledged every byte, and 100 ms more for the client to read them.

**Rejected.** Waiting for the client to close needs no delay, but an idle libnbd client never does, so each shutdown
would take 5 s.

**Cost.** A busy connection closes later, within the same 5 s.

**Test.** `ClosedConnectionTest.ShutdownKeepsTheSocketUntilItsRepliesAreDelivered`.
