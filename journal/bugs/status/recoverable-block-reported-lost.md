# The status advises an overwrite of a recoverable block

- **Found by:** an independent tester.
- **How it showed:** it said "no intact copy" while a stopped server had one.
- **Cause:** only reachable replicas had to be searched.
- **Fix:** while an absent member or salvage source is unsearched and not removed, the reason names it and advises its
  restart.
- **Tests:** `LostBlock.StatusNamesASilentReplicaWhoseNameAnotherServerHas`,
  `tests/reproductions/recoverable_block_reported_lost.py`.
