# A capacity raise with a lower p99 still waited for free IOPS

- **Found by:** an independent tester.
- **How it showed:** on sold-out servers, the pool stayed degraded although its shards could grow.
- **Cause:** [the growth in place](raised-capacity-waits-for-own-iops.md) took a lower p99 for a demand of more
  IOPS.
- **Fix:** it compares only the IOPS, the share of writes and the copies.
- **Tests:** `RaisedCapacity.IsMetIfAllIopsAreSold`,
  `tests/reproductions/raised_capacity_with_lower_p99_stays_unmet.py`.
