# After a raise of the p99, the status claims latencies that never occurred

- **Found by:** an independent tester.
- **How it showed:** it said that requests took over 10 s, where the slowest took milliseconds.
- **Cause:** late counts of the old target were described with the new one for 30 s.
- **Fix:** a raise discards them.
- **Tests:** `TrafficMonitor.RaisedTargetDiscardsTheLateCounts`,
  `tests/reproductions/raised_p99_reports_false_latency.py`.
