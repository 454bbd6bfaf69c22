# A raised capacity that did not fit released most of the IOPS

- **Found by:** an independent tester.
- **How it showed:** the grants fell from 24,000 to 4,800 IOPS, another pool took them, and the pool stayed degraded at
  its previous target.
- **Cause:** the new plan spread the IOPS evenly. The shards that held the capacity released theirs at once, and the
  small ones could not grow.
- **Fix:** until the target is met, a shard may keep IOPS in proportion to the capacity that it holds.
- **What failed:** applying this only to shards above their planned capacity. The large shards were below it.
- **Tests:** `RaisedIops.StayGrantedIfAHigherCapacityDoesNotFit`,
  `tests/reproductions/raised_capacity_releases_iops.py`.
