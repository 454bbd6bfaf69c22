# A pool was healthy after a change of manager while each request was late

- **Found by:** an independent tester.
- **How it showed:** with one write every 6 s, the pool turned healthy 9 s after its manager was killed.
- **Cause:** the successor inherits the end of the miss, but not the samples, and needed four late periods of its own.
- **Fix:** each report of mostly late requests prolongs an inherited miss.
- **Tests:** `Degradation.FewLateRequestsProlongAnInheritedMiss`,
  `tests/reproductions/inherited_p99_miss_ends_early.py`.
