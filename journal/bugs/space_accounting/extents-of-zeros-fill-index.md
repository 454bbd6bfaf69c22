# Extents of zeros filled the index for all pools

**Found by** a model-run tester, twice. Snapshots that used 0 B, and the trims on a standby, each made the overwrites of other pools
fail on a disk that was mostly empty.

**Cause.** Each such entry is an extent of the shared index, but allowances and the standby space counted only data.

**Fix.** Each leaf has an *index charge*: the capacity whose share of the index it takes. A standby and the slots of a volume count
with their data or their charge, whichever is more. The snapshot limit and the usage still count only data.

**Rejected.** A count of extents in each stored summary. It changes the disk format, and old leaves would have to be read once. The
size of a leaf's page is resident already, and is what fills the region.

**Cost.** About 1.5 KiB of capacity per extent of zeros, and 64 KiB for each object of a standby but its first.

**Tests.** `IndexChargeTest`, `SnapshotSpace.CoversTheIndexOfEntriesOfZerosWithoutCountingThemAsUsed`.
