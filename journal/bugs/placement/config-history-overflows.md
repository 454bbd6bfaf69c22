# The history of a config overflows (partly open)

- **Found by:** a review of the documents (KC22).
- **How it showed:** only in unit tests. After 16 cancelled moves or 22 standbys and former members without a convergence, any majority
  counts as a write quorum. A rebooted replica then waits for an absent one.
- **Cause:** the config forgot its oldest entry.
- **Fix for moves:** the two oldest are merged into one that has the write quorums of both. There is no new field.
- **Failed attempt for members** (its commit was not kept): acquire no standby once the list is full. The destinations of cancelled moves fill the same
  list, and refusing those too would prevent the repair that empties it. Writes would also stop after the next failure of a standby. Our
  cluster test never filled the list, because the shard kept converging.
- **Tests:** `Quorum.ManyCancelledMovesDoNotMakeAMajorityAWriteQuorum`, and as an expected failure
  `KnownIssue.ManyFormerStandbysMakeAMajorityAWriteQuorum`.
