# The host took tenant data for its own RAID member or file system

**Found by** a model-run tester. A tenant's md superblock at the end of a disk made mdadm open that disk, so its server could not
restart. A tenant's btrfs on a log device took over `/dev/disk/by-uuid`.

**Cause.** Tenant blocks were stored unchanged where libblkid reads.

**Fix.** Disk format 6 [scrambles those blocks](../../scrambled-device-ends.md). A udev rule hides the type of the servers'
partitions during the upgrade, when they still have format 5.

**Cost.** One copy of each block that is written to or read from a log device, or from 8 MiB of a data device. The first start
rewrites up to 136 MiB. Release 0.5.0 refuses the disk afterwards.

**Test.** `ScramblingTest`.
