# Two checks misjudged blocks without a reachable copy

**Found by** the simulator at 7da1307. In both cases the product was right.

## A marker counted as a copy

Seeds 95007939, 95085018, and 210000992 of `lost_blocks`. A pool has two copies on A and B. B's disk is corrupted, and A falls
silent. The repair moves the shard from A to C, stores a marker for each block that B cannot read, and keeps A as a salvage
source. The checker then counted C and the standby as a majority of the copies, and demanded the read.

No protocol can serve it: the bytes are only on A. The promise is about a majority of the block's copies, and C never was one.

**Withdrawn.** A replacement counted a server with only a marker as absent. An independent reviewer found it too wide: any
corruption enabled it, and it excused a marker beside an intact copy of another version.

**Replacement** (seed 300029079 at 59372c7). After a failed read, the checker reads the block from every reachable store. A marker
counts as no copy only if a corrupted store has failed to read that block, and no reachable store has that version or a later one intact.

## The state was compared with one volume

Seed 95052629. The pool was unavailable because a block of its second volume had no reachable copy. The checker read only the
first volume, and called the report wrong.

**Replacement.** It reads every volume of the pool, and fails if all are readable.
