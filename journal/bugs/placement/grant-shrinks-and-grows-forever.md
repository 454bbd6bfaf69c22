# A grant shrank and grew again without end

- **Found by:** the simulator.
- **How it showed:** after a change of the target, 2 of 20,000 seeds stayed at "the manager is acquiring the grants".
- **Cause:** [retained IOPS](raised-capacity-releases-iops.md) raised only the write part of a grant's limit. That
  shrank its read share, so the limit fell below the requested amount.
- **Fix:** the limit is at least the requested amount.
- **Wrong guess:** that the ledger rounded the retained IOPS. Printing the amounts showed the cause.
- **Tests:** `Reconciler.RetainedWriteIopsDoNotShrinkAReadShare`.
