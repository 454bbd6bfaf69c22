# A new manager deletes a volume that was attached during a partition

- **Found by:** an independent tester, in [the previous fix](delete-guard-misses-attachment-after-partition.md).
- **How it showed:** six servers were split in halves, and a client attached. The servers' links returned before the gateway's, and
  `volume delete` succeeded 8 s later. A restart of the manager at the end of a partition had the same effect.
- **Cause:** only a manager that saw both the silence of a majority and its return waited for unknown gateways.
- **Fix:** the session of the unknown gateway is committed when the silence begins, so a successor inherits it. For the time without
  a manager, each voter that found no majority of the voters responsive tells the next manager, which adds that session too.
- **Rejected:** waiting after every election delays deletions after each restart. The duration of the election would mistake a slow
  host for a partition, and a restarted manager does not know it.
- **Cost:** an unforced deletion takes up to 30 s after the voters have regained a quorum. One optional protocol field.
- **What remains:** voters of 0.4.0 report no lost quorum. A [restart of all voters](delete-guard-after-restart-of-all-voters.md) was fixed later.
- **Tests:** `ChangeOfManager`, `tests/reproductions/new_manager_deletes_volume_attached_in_partition.py`.
