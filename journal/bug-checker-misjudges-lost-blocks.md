# Two checks misjudged blocks without a reachable copy

**Found by** the simulator at 7da1307. In both cases the product was right.

## A marker counted as a copy (KA5)

Seeds 95007939, 95085018, and 210000992 of `lost_blocks`. A pool has two copies on A and B. B's disk is corrupted, and A falls
silent. The repair moves the shard from A to C, stores a marker for each block that B cannot read, and keeps A as a salvage
source. The checker then counted C and the standby as a majority of the copies, and demanded the read.

No protocol can serve it: the bytes are only on A. The promise is about a majority of the block's copies, and C never was one.

**Replacement.** For one block, a server whose latest write is a marker counts as absent, like one whose copy a failed write
has overwritten. This applies only while an injected corruption is unrepaired, and only if no reachable, undamaged disk has that
version. So a marker beside a reachable intact copy still fails the check. The final checks are unchanged: once A is back, the
block must be repaired and read correctly.

## The state was compared with one volume (KA8)

Seed 95052629. The pool was unavailable because a block of its second volume had no reachable copy. The checker read only the
first volume, and called the report wrong.

**Replacement.** It reads every volume of the pool, and fails if all are readable.
