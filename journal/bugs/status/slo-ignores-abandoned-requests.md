# `pool slo` ignored requests that their client abandoned

**Found by** an independent tester. The attainment stayed 1.0 through 60 s without writes, because the client
reconnected every 15 s.

**Cause.** A request was recorded only when it returned. Reads meanwhile closed the windows as met.

**Fix.** A request that has exceeded its target counts as late every 5 s, and when it is cancelled.

**Cost.** A list entry per request. A long request counts several times toward the 1%.

**Test.** `GatewayReports.AbandonedRequestMissesEachWindowInWhichItWaited`.
