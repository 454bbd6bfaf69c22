# A pool with one copy missed the IOPS that it was granted

- **Found by:** an independent tester, as a regression of [confirming an only copy](bug-damaged-last-commit-rolls-back.md).
- **How it showed:** three devices of 1,000 IOPS admitted 2,400 writes a second and delivered 2,225. The median latency rose
  from 4 ms to over 240 ms.
- **Cause:** admission ignored the second device write.
- **Fix:** such a replica's grant has two units per write. That is the cost of a write that shares no commit.
- **Cost:** up to twice the granted IOPS. After an upgrade, a pool whose larger grants do not fit is degraded.
- **Tests:** `ReplicaGrant.CoversTheSecondWriteOfAnOnlyCopy`, `tests/reproductions/one_copy_pool_misses_iops.py`.
