# A repair keeps a destination that cannot reach a source (open)

**Found by** a model-run tester. With one broken link between the destination and a remaining replica, the repair never ended.

**Cause.** The synchronization needs both remaining replicas, and retries without a report. The manager cancels a move only if it
finds the destination silent itself.

**Not fixed; no attempt yet.** The destination could report its unreachable sources, and the manager then choose another one.

**Test.** `SingleLink.KnownIssueRepairKeepsADestinationThatIsCutOffFromASource`.
