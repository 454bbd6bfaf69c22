# Commands answer from a lagging voter during an election

- **Found by:** an independent tester.
- **How it showed:** `pool list` had a deleted pool and lacked a new one, and `pool create` found the deleted pool.
- **Cause:** after 0.3 s without a leader, any voter that had caught up once since its start answered.
- **Fix:** the client asks all voters. If half of them have applied their whole log, the longest of these logs has every
  committed entry, and its answer is current without a leader. Otherwise the client waits for the election if a majority
  answers, and only else uses the newest answer.
- **Cost and limits:** new response fields. Beside voters of earlier versions, a command waits for the election. With
  fewer than half of the voters, a list may still be stale.
- **Tried and rejected:** always waiting for the leader adds up to 2 s to the status during a rack failure.
- **Tests:** `LaggingVoters.DoNotAnswerDuringAnElection`, `tests/reproductions/stale_directory_in_election.py`.
