# A pool with one copy missed the IOPS that it was granted

- **Found by:** an independent tester, as a regression of [confirming an only copy](../corruption/damaged-last-commit-rolls-back.md).
- **How it showed:** three devices of 1,000 IOPS admitted 2,400 writes a second and delivered 2,225. The median latency rose
  from 4 ms to over 240 ms.
- **Cause:** each commit was followed by a write of a tail slot, which admission ignored. A write also kept its permit until
  then, so the shaper held back the next commit.
- **Fix:** the inline tail of the next commit confirms too. It has one copy, so the previous tail stays pinned, and the blocks
  that a recovery from it would verify stay unused. A write returns its permit once it is durable. After concurrent
  changes, the store waits as long as the commit took, at most 10 ms, before it writes a slot instead.
- **Failed attempts:** 3f5a5fd granted two units per write, which refused targets that 0.4.0 admits. Waiting only after a commit of
  several changes missed overlapping single writes. Waiting only after an overlap gave medians of 32 to 50 ms, probably because
  the shaper holds back a batch during the write of a slot.
- **Measured,** on real processes and an overloaded host: the script gets all its IOPS, with a median of about 8.5 ms
  (0.4.0: 4.5 ms).
- **Cost:** an acknowledgment still follows two device writes, but under load the second carries further data.
  A client whose writes all share one commit waits for the time of three. No format change.
- **Tests:** `StoreCorruptionTest.OnlyCopiesUnderLoadNeedNoEmptyCommitAndSurviveDamage`,
  `tests/reproductions/one_copy_pool_misses_iops.py`. The first fails without the pinned tail, but not without the delayed reuse,
  because the allocator does not reuse blocks that soon there.
