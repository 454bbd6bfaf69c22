# An unreachable pool shows 0 B and idle

- **Found by:** an independent tester.
- **How it showed:** after its only member died, a busy pool showed "0 B" and "idle", also on the command line.
- **Cause:** a shard's size comes from its reachable replicas.
- **Fix:** the used size is unknown while a shard has no reachable copy, and so is the missing latency of an unavailable
  pool.
- **Tests:** `test_values_of_an_unreachable_pool_are_unknown`.
