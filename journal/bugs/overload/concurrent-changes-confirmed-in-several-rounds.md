# Concurrent changes took a varying number of confirmation rounds

- **Found by:** `PoolTraffic.OfConcurrentVolumeCreationsIsShared`, after other fixes had changed its random sequence.
- **Symptom:** 32 concurrent creations called every member four times, where the test permits three.
- **Cause:** Each change began its confirmation right after its commit, so the count was the ratio of two durations.
- **Fix:** A change first waits for those that are already queued for the log.
- **Test:** That test.
