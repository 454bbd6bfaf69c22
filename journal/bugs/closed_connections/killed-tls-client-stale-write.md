# The writes of a killed TLS client went on and replaced acknowledged ones

**Found by** an independent tester, without any fault in the cluster. A client closed its socket 2 s into a 32 MiB write.
Blocks that a second gateway then acknowledged were overwritten.

**Cause.** The gateway's backpressure kept the TCP window closed, so the FIN never arrived, and the gateway sent nothing
that would draw a reset. The same could happen to a new connection on the same gateway.

**Fix and cost.** The probe of [bug-paused-gateway-stale-write.md](paused-gateway-stale-write.md), also after another
connection attaches to the volume.

**Tests.** `ProbeTest.DetectsCloseBehindUnsentData`, `ClosedConnectionTest.DelayedCloseStopsWriteAfterLaterConnection`.
