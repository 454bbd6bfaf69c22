# The block index filled at half of the sold capacity

**Found by** an independent tester: 61 volumes of 8 MiB, written in random order, gave `ENOSPC` on disks of 1 GiB. Version
0.3.0 stored the same data.

**Cause.** The limit was computed per volume, but a volume is one object in each of a server's 48 shards. A page takes at
least two blocks, one of them parity, however small its object is. Their region has 40 bytes per block of the device, so it
filled if the mean object was below 585 KiB.

**Fix.** A compaction moves small pages, unchanged, into blocks that they share (`page_compaction.h`). It is one journal
record, verified like a flush, and skips a page that has been replaced meanwhile. Flushes leave it a reserve. On a disk whose
region 0.4.0 has filled, the first compaction takes two spare blocks of the data region. The resident size of a leaf is
also bounded more tightly, so that a full disk holds objects of 64 KiB, the smallest stripe.

| Rejected | Why |
|---|---|
| A larger region | The data region would move, so existing disks would be unreadable |
| At least 1 MiB per shard for a new volume | Helps no existing disk, and small volumes would get fewer shards' IOPS |

**Left.** More than one object per 64 KiB of the disk still fills the index. That takes thousands of volumes below 64 KiB, or
pools with shards below 256 KiB.

**Cost.** Nothing while a quarter of the region is free. Then one further write of up to 16 KiB per compaction. Two damaged
blocks of a shared group stop the server, even if some of its pages are cached. A required feature bit excludes 0.4.0.

**Tests.** `SmallObjectTest.FullDeviceAcceptsOverwrites`, `PageCompactionTest`, `StoreCrashTest.MatchesModelWithSharedPageBlocks`.
