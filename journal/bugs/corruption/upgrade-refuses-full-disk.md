# An upgrade refused intact disks of 0.3.0

**Found by** an independent tester: with 56 fragmented volumes of 8 MiB on disks of 512 MiB, every server exited with "the
block index does not fit in the new disk format".

**Cause.** That of [the full index](../space_accounting/index-full-with-few-volumes.md): the conversion gave each object two blocks.

**Fix.** The conversion writes small pages into shared blocks from the start, and sets the feature bit with the new format.

**Cost.** None.

**Tests.** `SmallObjectTest.FullDiskOfFormat3Opens` and `ConversionSurvivesPowerLosses`, with objects from 64 KiB to 2 MiB.
