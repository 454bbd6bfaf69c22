# A pool with two copies had no voting standby for ten minutes

- **Found by:** seeds 7106 and 7108 of `test_history_with_snapshots`, on real processes.
- **Cause:** the gateways lost one of three racks, and the pool moved off it as late. Gateways report only on members, so nothing
  showed the recovery, and standbys avoided the rack for the same ten minutes as replicas.
- **Failed attempt:** a shard without a standby in a further rack accepted any late server. While the rack stayed late, the vote
  went there and back every minute, at six configs per shard, and half of the time it was on a server that no gateway reached.
- **Fix:** once an auction has found no other standby, the exclusion lasts half as long as the server has been late, up to the ten
  minutes. Trials therefore become rarer while the fault lasts.
- **Cost:** after a fault of 20 minutes or more, the standby can still take ten minutes.
- **Tests:** `LateRack.*`, `LateServerTrackerTest.ExcludesAServerFromMissingStandbysForHalfAsLongAsItWasLate`.
