# A manager that is cut off from two replicas reports an outage (open)

**Found by** a model-run tester. Every request succeeded, but the pool was `unavailable`, with the advice to remove two running servers.

**Cause,** inferred. The status judges the quorum by the manager's own heartbeats. The manager replaces the voters that it cannot
reach, so it never steps down.

**Not fixed; no attempt yet.** The leadership could pass on while a silent majority of a shard is alive in the gossip.

**Test.** `SingleLink.KnownIssueManagerThatIsCutOffFromTwoReplicasReportsAnOutage`.
