# A TLS client that read late degraded its pool

**Found by** an independent tester. A client that left its replies unread for 2 s lowered the attainment to 25%.

**Cause.** A write's latency included the wait for the client's host to acknowledge a probe.

**Fix.** That time is subtracted from the latency of the connection's writes.

**Cost.** None.

**Test.** `GatewayReports.WaitForTheClientsHostMissesNoWindow`.
