# Removing a clone's name removes the original

- **Found by:** an independent tester.
- **How it showed:** the original exited, and its pool became unavailable.
- **Cause:** the command probed the references with that name, and removed the identity.
- **Fix:** it probes every reference to the identity, under any name, and [asks the other
  servers](remove-ignores-gossip-liveness.md) by ID.
- **Tests:** `RemovalGuard.RefusesTheNameOfAStoppedClone`, `tests/reproductions/remove_clone_removes_original.py`.
