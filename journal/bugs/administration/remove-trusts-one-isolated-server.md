# One wrong view defeats the removal guard

- **Found by:** an independent tester.
- **How it showed:** a running server was removed because one unrelated server had lost UDP. This is a gap in the fix of
  [the removal guard](remove-ignores-gossip-liveness.md).
- **Cause:** each poll asked one random server, and the first "down" ended the wait.
- **Fix:** each poll asks up to 256 servers, and any "alive" keeps the server.
- **Tests:** `tests/reproductions/remove_trusts_one_isolated_server.py`.
