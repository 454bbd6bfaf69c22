# Another owner's fence admitted the original of a copied disk

- **Found by:** an independent tester, in the fix for [a resumed disk copy](disk-copy-at-same-address.md).
- **How it showed:** a gateway that knew of the copy read overwritten data from the original.
- **Cause:** the original had seen a fence with that epoch, and so seemed informed. But a crashed gateway had sent it, without
  the record.
- **Fix:** the fence must have the same epoch and owner. An owner that learns of a resumption does not repeat its epoch.
- **Cost:** a competing fence can make the owner of a resumed member fence again.
- **Tests:** `ResumedCopy.SupersedesTheOriginalAfterAnotherOwnersFenceOfTheSameEpoch`,
  `tests/reproductions/repeated_epoch_admits_original_disk.py`.
