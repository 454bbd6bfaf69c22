# A completed `pool delete` reported a lost quorum

- **Found by:** an independent tester.
- **How it showed:** just after a rack's failure, 1 to 5 of 24 deletions exited 1, although the pool was gone.
- **Cause:** the group ended before its manager had answered, and the command looked only for a manager. By reading, a member that
  already has the tombstone is asked to replace a silent voter, and reports the group as destroyed. A crash of the manager has the same effect.
- **Fix:** without an answer, the command looks for the pool's tombstone in the directory, which is stored only after the confirmation.
- **Left:** such a command takes up to 21 s.
- **Tests:** `PoolDeletion.SucceedsIfTheGroupEndsBeforeItsAnswerArrives`, `tests/reproductions/completed_pool_delete_reports_failure.py`.
