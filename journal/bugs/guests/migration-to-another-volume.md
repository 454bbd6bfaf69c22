# A migrated guest overwrote another volume

**Found by** a model-run tester. The destination's socket had a volume of another pool, and all writes succeeded there.

**Cause.** Only the inflight region had the volume's ID, and QEMU does not migrate it.

**Fix.** The used ring's flags hold a checksum of the ID ([options](../../migrating-guests.md)). The guest's requests
wait until the socket has the right volume.

**Cost.** 1 of 4,093 other volumes has the same checksum. Saved memory cannot be restored onto a clone of its
volume.

**Test.** `test_guest_migration.py`: `test_migrated_guest_waits_for_its_own_volume`;
`Virtqueue.TellsTheVolumesOfAPoolApart`.
