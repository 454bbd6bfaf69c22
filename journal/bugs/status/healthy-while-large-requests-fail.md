# A pool was healthy while every large write failed

- **Found by:** an independent tester.
- **How it showed:** 32 of 50 samples said `healthy`, after [the first fix](healthy-while-requests-fail.md).
- **Cause:** a serial client times out at most twice in 30 s, and a burst above the budget is never late.
- **Fix:** a timeout degrades the pool until a request succeeds, for at most 30 s.
- **Tests:** `TrafficMonitor.TimeoutCountsAsRecurringUntilARequestSucceeds`,
  `tests/reproductions/healthy_while_large_requests_fail.py`.
