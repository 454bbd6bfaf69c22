# Small trims of unwritten ranges stored tombstones

**Found by** an independent tester. After one trim of written data, each 4 KiB trim of an unwritten range cost a durable
write.

**Cause.** A heuristic stopped probing trims below 1 MiB once one had found data.

**Fix.** The heuristic is deleted.

**Cost.** A small trim of written data takes up to three more round trips. At first the probes ran one after another,
and random 4 KiB trims fell from 24,900 to 6,500 a second (real processes, one run each, on an overloaded host); see
[bug-trims-run-serially.md](trims-run-serially.md).

**Test.** `DataPath.SmallZeroingOfUnwrittenBlocksStoresNothingAfterOneOfWrittenBlocks`.
