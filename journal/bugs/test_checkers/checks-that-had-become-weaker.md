# Four checks had become weaker

**Found by** a model's review of the changes to the checkers.

| Check | Gap | Now |
|---|---|---|
| Planted bug `nbd.ignore_later_write` | Deleted, because the comparison with the last writer hid it | It disables both rules. Seed 10 of `connections` catches it. |
| Planted bug `nbd.endless_grace_period` | Deleted for the same reason | Restored. It now shows only in a block that no other client writes, and 400 s of seeds on two cores missed it. `ClosedConnectionTest.DetectsAnEndlessGracePeriod` catches it. |
| `LogMonitor` | It counted a stopped voter as lost if only the committer lacked its record, at any time after a recovery. | Only if no running server has that record when the plan is confirmed |
| Tests that need root, FUSE or a loop device | Skipped without them | They fail if `CI` is set. |
