# A failed long trim zeroed its blocks in read-only mode

- **Found by:** reading the code. A simulated cluster confirmed it, and an independent tester did on real processes.
- **How it showed:** a trim of 2 MiB failed, and one half of the shard returned the previous contents. A replica then rebooted with
  an old disk and resumed read-only beside the other half. Reads returned zeros.
- **Cause:** a long trim in the tail is [stored again without a read](../failed_writes/unsettled-trim-blocks-shard.md). Only reads applied the rule
  that an unsettled version waits if a read-only replica lacks it.
- **Fix:** the settlement defers such a trim as a whole. One function now states the rule for reads and settlements.
- **Rejected:** reading its blocks as for a short trim. Each would wait 500 ms to be found undecided.
- **Cost:** its blocks wait until the replica resumes fully, like those of any other such write.
- **Tests:** `ReadOnlyResumptionWithLongTrim.OldDiskThatHidesAResumptionRevivesNoFailedTrim`, `tests/reproductions/long_trim_bypasses_read_only_rule.py`.
