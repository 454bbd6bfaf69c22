# Small trims of unwritten ranges stored tombstones

**Found by** an independent tester. After one trim of written data, each 4 KiB trim of an unwritten range cost a durable
write.

**Cause.** A heuristic stopped probing trims below 1 MiB once one had found data.

**Fix.** The heuristic is deleted.

**Cost.** A small trim of written data takes one more round trip, and the probes of one volume run one after another.
Random 4 KiB trims of written data fell from 24,900 to 6,500 a second at a queue depth of 32 (real processes, one run
each, on an overloaded host).

**Test.** `DataPath.SmallZeroingOfUnwrittenBlocksStoresNothingAfterOneOfWrittenBlocks`.
