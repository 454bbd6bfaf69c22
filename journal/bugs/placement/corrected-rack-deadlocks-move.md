# A corrected `--rack` left moves that never ended

- **Found by:** an independent tester.
- **How it showed:** writes failed with every server up, in a healthy pool.
- **Cause:** the next replicas shared a rack, and the leaving one [could not stay](rack-loss-deadlocks-move.md).
- **Fix:** it now replaces a replica that shares its rack with another.
- **Tests:** `BlockedMove`, `tests/reproductions/corrected_rack_deadlocks_move.py`.
