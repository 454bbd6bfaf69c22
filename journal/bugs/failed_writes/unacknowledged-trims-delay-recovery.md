# After a power loss during a discard, a pool was unreadable for minutes

- **Found by:** an independent tester. [Retained versions](failed-write-hides-block.md) had introduced it.
- **How it showed:** with unacknowledged trims of 4 TiB, the rebooted replicas of a sparse volume needed 154 s to recover.
- **Cause:** a replica compared what lies below each reversible write in steps of 4 MiB.
- **Fix:** it compares the write's whole range, and divides it only where a source has too many extents to list.
- **Cost:** none.
- **Tests:** `SparseTrim.DelaysNoRepairWhileItIsUnsettled`, `tests/reproductions/unacknowledged_trims_delay_recovery.py`.
