# A client got the earlier size from a voter that had just been cut off

- **Found by:** an independent tester.
- **How it showed:** after `volume resize` had succeeded, a gateway beside two isolated voters attached the volume with
  its earlier size.
- **Cause:** a follower answered from its own state until it missed its leader. A delay of 2 s in the lookup was meant
  to outlast that, but an answer from the start of the delay passed.
- **Fix:** such an answer is marked, and never accepted. The lookup then has the voters ask a majority of a shard.
  Voters of 0.4.0 mark nothing.
- **Tests:** `IsolatedVoters`, `tests/reproductions/isolated_voter_serves_stale_layout.py`.
