# The HTTP API needs one of the original join addresses

- **Found by:** an independent tester.
- **How it showed:** `/metrics` and the server routes returned 503 for good.
- **Cause:** the fleet client had only `--join`.
- **Fix:** that of [the handshake thread](handshake-thread-after-turnover.md).
- **Tests:** `test_every_thread_works_after_the_join_server_has_died`,
  `tests/reproductions/http_api_needs_original_join_address.py`.
