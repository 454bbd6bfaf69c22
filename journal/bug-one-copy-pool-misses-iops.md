# A pool with one copy misses the IOPS that it was granted (open)

- **Found by:** an independent tester, as a regression of [confirming an only copy](bug-damaged-last-commit-rolls-back.md).
- **How it showed:** three devices of 1,000 IOPS admitted 2,400 writes a second and delivered 2,225. The median latency rose
  from 4 ms to over 240 ms.
- **Cause:** admission ignored the second device write.
- **Attempt:** 3f5a5fd granted such a replica two units per write. We undid it. It refused targets that 0.4.0 admits, among them that of
  `failed_sync_trusted_after_restart.py`, and would degrade existing pools in an upgrade. Commits are shared under load, so the
  measured shortfall is 7%, not 50%.
- **Test:** `tests/reproductions/one_copy_pool_misses_iops.py`, expected to fail.
