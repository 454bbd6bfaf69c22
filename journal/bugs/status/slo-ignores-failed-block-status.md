# `pool slo` ignored failed block status requests

**Found by** an independent tester. Such a request got `EIO`, and no window was missed.

**Cause.** Block status requests were never recorded.

**Fix.** A failed one counts as a failed read.

**Cost.** None.

**Test.** `GatewayReports.FailedBlockStatusCountsAsAnError`.
