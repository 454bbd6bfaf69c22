# A disk on new storage needs `server confirm` twice

- **Found by:** an independent tester, in the new [storage identity](disk-copy-behind-partition.md).
- **How it shows:** with two members absent, reads still fail after the command, and the status advises it again.
- **Cause:** the confirmation ends the suspension, and that readmission records it as outdated.
- **Outcome:** no fix was attempted. That rule prevents [a rollback](confirmation-trusts-old-disk.md).
- **Test:** `tests/reproductions/first_confirmation_ends_no_wait.py`, expected to fail.

**Ended by** the [host record](../../host-record.md). The storage identity is deleted, so other storage on the same host is no reason for a suspension.
