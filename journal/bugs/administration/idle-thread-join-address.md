# An unused gateway thread knows only the join addresses

- **Found by:** an independent tester.
- **How it showed:** after the join server died, volumes on the other threads hung.
- **Cause:** see [the handshake thread](handshake-thread-after-turnover.md).
- **Fix:** the same.
- **Tests:** `test_every_thread_works_after_the_join_server_has_died`,
  `tests/reproductions/idle_thread_join_address.py`.
