# The source of a finished migration ran an old write again

**Found by** a model-run tester. The source's gateway was down at the switchover. When it returned, the source's QEMU
started its device, and the write in the abandoned rings replaced newer data. Within one host this happened on an
exclusive volume too.

**Cause.** The gateway took the rings of any reconnected device for current, and a claim named only a gateway.

**Fix.** A device with a new inflight region and used rings has migrated, and registers as such in the shards. Every
write that is in the rings when a device starts counts as repeated, and fails if the destination has changed its block.
A claim names the guest, so a source that has lost it is refused.

**Cost.** One store to the used ring per write, and 160 KiB of address space per guest.

**Test.** `test_guest_migration.py`: `test_source_does_not_replay_its_write`. `test_live_migration` compares the image
after the source has reconnected.
