# IOPS that were raised in a full cluster were never met

- **Found by:** an independent tester.
- **How it showed:** the pool stayed "short of IOPS; add servers" after nine empty servers had joined.
- **Cause:** [an earlier fix](raised-iops-deadlocks-grants.md) left all capacity, and so all IOPS, on one shard. No
  server had that many, and nothing returned to even shards.
- **Fix:** while the target is not met, the manager alternates between the two plans whenever auctions fail, at
  intervals that double from 5 s to 60 s.
- **Rejected:** returning only when the fleet grows, because deleted pools free capacity too. **Cost:** up to one commit
  a minute in such a pool.
- **Tests:** `RaisedIops.AboveThoseOfOneServerAreMetOnceServersArrive`,
  `tests/reproductions/replan_strands_raised_iops.py`.
