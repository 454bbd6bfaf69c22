# One change of a target is applied twice

- **Found by:** an independent tester.
- **How it showed:** the reply to a change to 2 copies was lost. The operator restored 3, the manager restarted, and the
  retry set 2 again.
- **Cause:** the request had no identifier, and the client repeats it to each new leader.
- **Fix:** the request has an identifier, and the count of target changes that the manager had when the request began. A
  retry that the manager remembers succeeds without effect, and any other is refused once the count has changed. A first
  attempt that loses to a concurrent change reads the count again.
- **Cost and limits:** one more round trip, and a field in the pool's header. Managers before 0.4.1 ignore both values.
- **Tried and rejected:** comparing the previous target fails in exactly this case, because it is the same again.
- **Tests:** `LateRequest.TargetChangeTakesEffectOnce`, `LateRequest.ConcurrentTargetChangesAllTakeEffect`,
  `tests/reproductions/retried_pool_set_applies_twice.py`.
