# A migration's destination repeats a write that its source has run

**Found by** a model-run tester. The source's gateway was down at the switchover, and returned while the destination was
paused. The source ran the queued write, another client overwrote it, and the destination ran it again.

**Cause.** A request that no device has taken has no tag of its source, so the destination takes it for unsent.

**Not fixed.** The ring has no room for the tag, and no bit that tells an orderly stop from a dead gateway. Suspecting
every queued write would give I/O errors to guests in ordinary migrations. Nothing was built. It needs a volume that is
not exclusive, and a second writer of the block.

**Test.** `test_destination_does_not_repeat_a_write_that_the_source_has_run`, which is expected to fail.
