# A gateway stops attaching after its first servers are retired

- **Found by:** an independent tester.
- **How it showed:** handshakes failed while the gateway still served I/O.
- **Cause:** each thread knew only `--join` and what its own lookups had found.
- **Fix:** all threads share the 64 servers with which any of them last had a link, and every query of the fleet tries
  them after the join addresses. The main thread adds the directory's voters every 5 s, which also covers an idle
  gateway. Cost: one call per gateway and 5 s.
- **Tests:** `test_every_thread_works_after_the_join_server_has_died`,
  `tests/reproductions/handshake_thread_after_turnover.py`.
