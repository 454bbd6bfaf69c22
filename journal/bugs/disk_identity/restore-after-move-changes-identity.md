# A backup from before a move within the host counts as a clone

- **Found by:** an independent tester, as a regression of the [storage identity](disk-copy-behind-partition.md).
- **How it shows:** the backup is restored into the present directory during a reboot. While another replica is absent, reads fail.
- **Cause:** only the disk records that its new storage keeps the former identifier, and the backup lacks that record.
- **Outcome:** no fix was attempted. It needs a durable record outside the disk. The storage identity stays, because it prevents a loss.
- **Test:** `tests/reproductions/restore_after_move_changes_identity.py`, expected to fail.

**Ended by** the [host record](../../host-record.md). The storage identity is deleted, so the backup is no clone. It is now recognized as an old disk, and as such still waits for an absent replica.
