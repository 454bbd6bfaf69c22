# `pool slo` counted misses after a stopped gateway's volume was served again

- **Found by:** an independent tester.
- **How it showed:** an interruption of under 1 s gave misses for 30 s.
- **Cause:** the outage of a stopped gateway ended only with an attachment that began after it, and still existed 4 s
  later.
- **Fix:** it ends with the first report of another gateway that has one of its volumes.
- **Tests:** `tests/reproductions/slo_misses_after_gateway_restart.py`.
