# `pool create` fails when a rack has just become silent

- **Found by:** an independent tester.
- **How it showed:** 2 of 24 creations failed with "no second server has joined the pool's group".
- **Cause:** the first change of the voters waits for all of them, and each silent candidate was replaced by another of
  its rack.
- **Partial fix:** after it has abandoned a candidate, a single voter first adds those that answer.
- **Still open:** on a loaded host, 1 of 120 creations failed after it. A creation still gives up after 3 s.
- **Tests:** `tests/reproductions/creation_fails_in_rack_outage.py`.
