# Former replicas vouched for an outdated layout

- **Found by:** an independent tester.
- **How it showed:** after a confirmed revocation and resize, a gateway beside two isolated former replicas accepted the
  key and gave the earlier size.
- **Cause:** a server counted toward the majority of a shard if it stored any part of the pool. One that has left the
  shard has no newer config of it to contradict an outdated one.
- **Fix:** it counts only for shards of which it stores a config, also when the gateway asks a shard's members itself.
- **Tests:** `FormerReplicas`, `tests/reproductions/former_majority_serves_stale_layout.py`.
