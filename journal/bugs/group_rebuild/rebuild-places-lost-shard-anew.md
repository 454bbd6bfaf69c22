# A rebuilt group places a lost shard anew

- **Found by:** an independent tester.
- **How it showed:** a former voter rebuilt a pool's group after the loss of all present voters. Acknowledged blocks read
  as zeros, without `pool accept-loss`.
- **Cause:** a volume used shards of which no survivor had a config. Only a group that was created anew reported them as
  lost. A rebuilt one treated them as not yet placed.
- **Fix:** both paths call one function, which gives such a shard a replica on a removed server. That config also
  requires the target's copies, so that no write after `pool accept-loss` is acknowledged with one.
- **Cost:** none.
- **Tests:** `LostConfig.ShardThatNoSurvivorKnowsIsNotPlacedAnew`, `tests/reproductions/rebuild_places_lost_shard_anew.py`.
