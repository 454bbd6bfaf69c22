# A migration admitted a guest that had been refused

**Found by** a model-run tester, in the fixes of this directory. A guest that got I/O errors after a rollback, or for a
lost dirty log, wrote again after it had migrated.

**Cause.** Only the inflight region had the refusal, and the ring's flag was cleared at each stop.

**Fix.** A refused guest keeps that flag in its rings. No cost.

**Still open.** A guest from before a rollback that migrates without having run on a gateway since has no flag. Refusing
every migration while a gateway is refused would fail healthy guests. A rollback's ID in the checksum would refuse saved
memory that is restored together with its snapshot. Neither was built.

**Test.** `test_guest_migration.py`: `test_guest_from_before_a_rollback_is_refused_after_a_migration`,
`test_guest_that_has_lost_its_dirty_log_is_refused`.
