# Volumes within the limits filled the metadata maps

**Found by** an independent tester. After 10,400 volumes on six disks of 4 GiB, pools lost their managers, first writes
failed in unrelated pools, and no deletion could commit.

**Cause.** Nothing reserved metadata space. Any small command could take the last bytes, and an election needs a commit.
Members stored each volume without admission, and one flush covered the layouts of all pools.

**Fix.** Each use of the map stops at its share of the space (`MetadataUse`). Members report their free space, and the
manager refuses a volume, size or credential that does not fit. A failed flush is repeated per pool.

Limits alone cannot revive a cluster that 0.4.0 has filled, and the regions of a disk cannot grow. But the map shares the
checkpoint with the resident index, which has four times its capacity and rarely needs it. The map now borrows up to half of
that. The tester's 14,336 volumes all fit.

**Wrong guesses.** A fixed share of the index would have halved the objects that a full disk holds. Shard configs first had
the limit of the volumes; on a filled disk of 256 MiB, which can borrow little, every write then failed after the upgrade.

**Left.** Such a disk stores no further volume or seal until something is deleted. Nothing moves replicas off a server that is
short of metadata space.

**Cost.** Disks below 2 GiB accept fewer volumes than before. One field in each report of a member.

**Tests.** `MetadataSpace.RefusesVolumesThatDoNotFit` and `RecoversFromMapsThatVersion040HasFilled`,
`LayoutStore.LayoutThatDoesNotFitAffectsNoOtherPool`, `StoreTest.MetadataKeepsWhatItHasBorrowedFromTheIndex`.
