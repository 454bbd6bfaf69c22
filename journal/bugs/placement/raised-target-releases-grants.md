# A raised target that does not fit releases capacity

- **Found by:** an independent tester.
- **How it showed:** raised from 280 to 600 MiB, a pool fell to 153 MiB, and another pool took the rest.
- **Cause:** the new plan spreads the capacity over more shards. The old shards shrank at once, and the new ones did not fit.
- **Fix:** until the target is met, shards release only what the pool holds beyond its previous capacity. Repairs keep the
  retained capacity, and volumes may use it. New shards that do not fit start with just the added capacity, and grow as
  the old ones shrink, so a target needs no room for both.
- **Cost:** while a target is unmet, each pass of the reconciler sums the grants of all shards.
- **Rejected:** a plan in which old shards keep their size leaves no capacity for the shards that more IOPS need.
- **Tests:** `RaisedTarget`, `tests/reproductions/raised_target_releases_grants.py`.
