# `pool create` fails when a rack has just become silent

- **Found by:** an independent tester.
- **How it showed:** 2 of 24 creations failed with "no second server has joined the pool's group".
- **Cause:** the first change of the voters waits for all of them, and each silent candidate was replaced by another of
  its rack.
- **Fix:** after it has abandoned a candidate, a single voter first adds those that answer.
- **Tests:** `tests/reproductions/creation_fails_in_rack_outage.py`.
