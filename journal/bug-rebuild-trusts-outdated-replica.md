# A rebuilt group trusts an outdated replica

- **Found by:** an independent tester.
- **How it showed:** one of three servers was down while the pool was lowered to two copies and overwritten. The two
  others were destroyed and removed. The first returned and served its earlier data, without `pool accept-loss`.
- **Cause:** the rebuild assumes that the newest surviving config was the last.
- **Partial fix:** if a surviving catalog or the directory has a lower copy count than a config, and the removed servers
  were a majority of the voters and of that shard, the shard reports a possible loss.
- **Cost:** a rebuild makes one more call to the directory.
- **Tests:** `LostConfig.DirectoryRevealsALoweredCopyCount`.

Two cases remain. Both lose as many racks as the pool has copies, so the data is gone and only the report is missing.

## No survivor has seen the lower count

| History | Events while C is away | Right answer |
|---|---|---|
| 1 | A and B are destroyed and removed. | C's data, because fewer racks than copies are lost |
| 2 | A and B lower the pool to two copies and acknowledge a write. They are destroyed and removed. | An error |

C has the same state in both. A protocol must give up either the recovery by `server remove` alone in history 1, or the
lowering of the copies in an outage. Marking a config if the survivor has restarted gives up the first, and misses a
partition. `lost_resize_splits_volume_map.py` is history 1, and `rebuild_trusts_outdated_replica.py`, an expected failure,
is history 2.

## The majority side of a partition is destroyed

It has moved the shard among its own servers and taken writes, and the other side serves earlier data.
`LostConfig.SurvivorsOfAPartitionDoNotServeEarlierData` shows this as an expected failure.

An attempt reported a possible loss whenever the removed servers were both majorities and spanned `copies` racks. That
fixed the test. But the survivors cannot tell this case from servers that were destroyed at once, after which four
`LostQuorum` tests, an integration test and 2 of 250 seeds of `lost_voters` require a recovery without `pool accept-loss`.
The fix needs a decision to give that up.
