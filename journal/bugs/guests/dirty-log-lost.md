# A gateway restart during a migration left stale pages in the guest

**Found by** a model-run tester. About 40 of 128 pages that the guest had read had their old contents on the
destination.

**Cause.** QEMU 7.2 frees the dirty log without reading it when the socket closes.

**Fix.** A connection whose first queue starts with logging marks all memory dirty. If the migration ends while the
gateway is down, nothing can reach QEMU. A flag in the used ring then tells the destination, which fails every request,
so that the stale pages never reach the volume. The guest can still use them until it reboots
([options](../../migrating-guests.md)).

**Cost.** The migration copies the memory once more.

**Test.** `test_guest_migration.py`: `test_reconnection_during_a_migration_marks_all_pages`,
`test_guest_that_has_lost_its_dirty_log_is_refused`.
