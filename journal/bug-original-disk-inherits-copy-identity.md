# A disk counted as a clone after its copy had run on its host

- **Found by:** an independent tester, in the new [storage identity](bug-disk-copy-behind-partition.md).
- **How it showed:** the status advised to start the server from its original disk. That restored no reads.
- **Cause:** every disk took the identifier of the first one that had run since the boot.
- **Fix:** only a disk on new storage does.
- **Tests:** `ThreeCopies.OriginalIsAdmittedAfterItsCopyHasWaitedOnTheSameHost`, `tests/reproductions/original_disk_inherits_copy_identity.py`.
