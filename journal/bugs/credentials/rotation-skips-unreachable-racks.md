# A rotation ignores a rack that only the caller cannot reach

- **Found by:** an independent tester.
- **How it showed:** steps 1 and 2 succeeded, and cut the rack off.
- **Cause:** the check skipped servers that did not answer the caller.
- **Fix:** a step is refused while gossip lists running servers in a rack of which none answers.
- **Tests:** `tests/reproductions/rotation_skips_unreachable_racks.py`.
