# A timeout counts as proof that a server is gone

- **Found by:** an independent tester.
- **How it showed:** a host with a lossy link removed a running server of a rack that it could not reach. This is a gap
  in the fix of [the removal guard](remove-ignores-gossip-liveness.md).
- **Cause:** the query of the gossip returned an empty list after a timeout.
- **Fix:** the query fails unless most of the queried servers answer, and the guard keeps waiting after a failure.
- **Tests:** `tests/reproductions/remove_takes_timeout_for_silence.py`.
