# A rebuilt group trusts an outdated replica

- **Found by:** an independent tester.
- **How it showed:** one of three servers was down while the pool was lowered to two copies and overwritten. The two
  others were destroyed and removed. The first returned and served its earlier data, without `pool accept-loss`.
- **Cause:** the rebuild assumes that the newest surviving config was the last.
- **Partial fix:** if a surviving catalog or the directory has a lower copy count than a config, and the removed servers
  were a majority of the voters and of that shard, the shard reports a possible loss.
- **Cost:** a rebuild makes one more call to the directory.
- **Tests:** `LostConfig.DirectoryRevealsALoweredCopyCount`.

Two further cases lose as many racks as the pool has copies, so the data is gone and only the report is missing.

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

It has moved the shard among its own servers and taken writes, and the other side served earlier data. This is fixed: a
shard reports a possible loss whenever the removed servers were both majorities and spanned `copies` racks
(`LostConfig.SurvivorsOfAPartitionDoNotServeEarlierData`).

The survivors cannot tell this from servers that were destroyed at once, so that case now needs `pool accept-loss` too.
The fix was first withdrawn, because four `LostQuorum` tests and an integration test required a recovery without it. An
independent reviewer found that those tests contradict the promise. They now accept the loss, and still verify the data.
The operator of the seeded runs [learned that later](lost-voters-never-converge.md).

## A fix that was built and withdrawn

The survivors of any removed majority of a shard waited for `pool accept-loss`. That replaced the marking of configs by one condition
in the recovery rule, and made this script and `read_value_disappears_after_removal.py` pass. But 0.4.0 promises recovery from the loss
of fewer racks than copies by `server remove` alone, and over a dozen tests and scripts check that.

No narrower guard exists on the survivor's side: the copies of any pool can be lowered while C is away, so a guard must fire in
history 1 too. On the other side, A and B would have to refuse the lower count, or writes under it, until C returns or is removed. But
0.4.0 documents that command as the remedy for a missing rack. With both promises, the two histories above are a proof.
