# A truncated history hid an old disk

**Found by** a model-run tester. After 32 starts, a backup was restored and caught up. The original disk then returned without a
warning, and `server confirm` accepted it. No wrong read was shown.

**Cause.** The original had the higher position. Its history lacked the recorded incarnation, which counted only while no entry had
been dropped.

**Fix.** The history and the host record count the starts, which tells whether the history reaches back to the recorded one.

**Cost.** Nine bytes of metadata.

**Test.** `OldDiskVerdict.OriginalWithATruncatedHistoryIsOldAfterItsBackupHasRun`.
