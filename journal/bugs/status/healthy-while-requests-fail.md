# A pool stayed healthy while every request failed

- **Found by:** an independent tester.
- **How it showed:** no request succeeded for 86 s, and all 55 samples said `healthy`. A review of the documented limits
  had named both causes.
- **Cause:** the p99 check ignored 20 late requests per 30 s, more than a blocked client with a shallow queue completes.
  Failed requests were only a warning.
- **Fix:** that margin no longer applies if most requests were late in four seconds that are at least 4 s apart.
  Failures in four such seconds degrade the pool too, except those of a deleted volume.
- **Kept:** the margin for a single burst. A p99 is a property of a distribution, and one late request among 50 does not
  show that it is missed. `pool slo` counts every such window as missed.
- **Tests:** `TrafficMonitor.FewRequestsMissTheP99IfTheyStayLate`, `FailedRequests.DegradeThePoolIfTheyRecur`,
  `tests/reproductions/healthy_while_requests_fail.py`.
