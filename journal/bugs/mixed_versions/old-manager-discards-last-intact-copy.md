# A manager of version 0.3.0 released the last intact copy of a block

**Found by** an independent tester.

**Symptom.** During a rolling upgrade, a block was corrupt on one of two replicas while the other was down. It stayed
lost after that server returned.

**Cause.** An upgraded destination stored a lost block marker and reported its synchronization. It relied on the manager
to keep the silent replica as a salvage source, which version 0.3.0 does not.

**Fix.** A replica with corrupt blocks reports the synchronization of a move in `learned_number`, which only later
managers read. A flag in the config was rejected, because an old manager can take over after the marker is stored. An
old manager that takes over after the move has ended would release the salvage source, so its record has the highest
`required_converged_number`, which that version waits for. That was checked by reading its source, not on real processes.

**Cost.** Under a manager of version 0.3.0, such a move waits for the repair of the block or for the upgrade.

**Tests.** `Corruption.MoveThatNeedsASalvageSourceIsNotReportedToAnOldManager`,
`Reconciler.SalvageSourceIsRetainedByTheRuleOfVersion030`.
