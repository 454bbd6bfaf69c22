# A disk counts as a clone after its copy has run on its host

- **Found by:** an independent tester, in the new [storage identity](disk-copy-behind-partition.md).
- **How it showed:** the status advised to start the server from its original disk. That restored no reads.
- **Probable cause:** every disk takes the identifier of the first one that has run since the boot.
- **Failed attempt** (2cb294a2): only a disk on new storage took it. The script and a simulated test still failed, so there is a further
  cause, which was not found. The change is undone.
- **Test:** `tests/reproductions/original_disk_inherits_copy_identity.py`, expected to fail.

**Ended by** the [host record](../../host-record.md). The storage identity is deleted, and the copy is admitted at once.
