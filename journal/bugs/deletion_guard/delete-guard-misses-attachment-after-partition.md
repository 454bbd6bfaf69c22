# The delete guard misses an attachment just after a partition

- **Found by:** an independent tester.
- **How it showed:** a client attached behind a partition. The servers returned before its gateway, and `volume delete` succeeded.
  During the partition, `volume show` said that nothing was attached.
- **Cause:** the guard ended as soon as the members answered.
- **Fix:** when a silent majority returns, the manager commits a session for an unknown gateway, which expires after 30 s like that of
  a dead one. An unforced deletion waits for that. Meanwhile, `volume show` reports unknown attachments instead of none.
- **Rejected:** a refusal during those 30 s would fail deletions in a healthy pool.
- **Cost:** such a deletion takes up to 30 s. A gateway that stays cut off for longer counts as dead.
- **Tests:** `ShardMajority.DelaysADeletionUntilItsClientsCanHaveReported`,
  `tests/reproductions/delete_guard_misses_attachment_after_partition.py`.
