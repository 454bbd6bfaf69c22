# The latency alert fired for large requests

**Found by** an independent tester. `FedpoolLatencyAboveTarget` was true for a healthy pool whose tenant read 24 MiB at
a time.

**Cause.** The target is per I/O unit, but the delivered p99 was per request.

**Fix.** The delivered p99 is per I/O unit too. The latency histogram remains per request.

**Cost.** None.

**Test.** `TrafficMeter.P99IsPerIoUnitAndHistogramIsPerRequest`.
