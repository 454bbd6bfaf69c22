# A gateway drops the present pool for a deleted one

- **Found by:** an independent tester.
- **How it showed:** without a directory leader, a gateway that had written to pool `p` attached to a deleted pool of
  that name. It read the deleted data, and its acknowledged writes vanished.
- **Cause:** the lookup took the first answer of any directory voter, and discarded what the present pool's servers had
  answered because the identifiers differed.
- **Fix:** a client keeps the pool that it knows under a name until a current answer of the directory, a tombstone on
  any of its voters, or a manager says otherwise. A tombstone is a committed fact, so its source may lag. The client
  asks all voters and prefers the longest log, and never returns to a pool that it has seen lose its name.
- **Cost and limits:** a lookup without a directory leader calls every voter. If no voter of the directory is reachable,
  a gateway that knew the old pool needs the new pool's manager. A gateway that never saw the new pool, and reaches no
  directory voter that knows of the deletion, can still attach to the remains of the old one by the short export name.
- **Tried and rejected:** always preferring the known pool would keep a gateway on the deleted one.
- **Tests:** `LaggingVoters.DoNotReplaceThePresentPool`, `LaggingVoters.YieldToOneVoterThatKnowsTheDeletion`,
  `tests/reproductions/deleted_pool_serves_attachment.py`.
