# The guest of a deleted volume hung after a gateway restart

**Found by** a model-run tester. Its requests had failed before the restart, and never completed after it.

**Cause.** The gateway closed the connection if it could not open the volume, so nothing served the rings.

**Fix.** Only a request for the config closes it. A running guest gets I/O errors while the volume is deleted or after a
rollback, and waits for any other cause. The gateway keeps trying to open the volume.

**Cost.** One lookup per second and guest.

**Test.** `test_guest_migration.py`: `test_requests_to_a_deleted_volume_fail_after_a_restart`.
