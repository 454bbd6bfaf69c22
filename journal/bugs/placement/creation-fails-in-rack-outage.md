# `pool create` fails when a rack has just become silent

- **Found by:** an independent tester.
- **How it showed:** 2 of 24 creations failed with "no second server has joined the pool's group".
- **Cause:** the first change of the voters waits for all of them, and each silent candidate was replaced by another of
  its rack.
- **First fix:** after it has abandoned a candidate, a single voter first adds those that answer. On a loaded host, 1 of 120
  creations still failed: that rule lasted for one review of the voters, and the creation gave up after 3 s.
- **Second fix:** the rule lasts until there is a second voter, and the creation waits 21 s for it.
- **Cost:** a creation for which no second server exists fails later.
- **Tests:** `PoolCreation.WaitsForASecondVoterBeyondSeveralFailureDetections`, `tests/reproductions/creation_fails_in_rack_outage.py`.
