# A confirmed recovery waited 90 s for a silent voter of the directory

**Found** by an integration test whose "unrelated" dead server happened to vote in the directory; 6 of 200 simulated seeds of its scenario did the same.

**Cause.** The rebuild of a pool's group asks the directory for its latest voters. Two lost voters and a silent one left the directory without
a quorum, but with no lost majority. The plan listed the pool as ready, fenced its servers, and then failed with "a group has not elected a leader".

**Fix.** The plan names the silent voters, and waits until they answer or are removed.

**Test.** `RecoveryPlan.NamesTheSilentDirectoryVotersThatARebuildNeeds`. The integration test now adds its unrelated server after the directory has its voters.
