# With many small pools, one failure filled the metadata maps

**Found by** an independent tester. With 600 pools on eight disks of 1 GiB, the loss of one server stopped the directory and
the managers for good.

**Cause.** Admission assumed 1 KiB per grant and nothing per voter. A voter starts at about 3 KB, and its events and its log
can grow to about 20 KB (computed).

**Fix.** Bids, awards and new voters obey [the limits of the map](volumes-fill-metadata.md), by its measured use. That
does not bound the later growth of the accepted pools, and reserving 20 KB per voter would refuse most of them. So a server
that is short of space compacts its logs early, and stores only the last four events of each pool.

**Cost.** After a restart, such a voter lists fewer events. Two fields in a bid.

**Test.** `MetadataSpace.RepairsEveryAcceptedPool`.
