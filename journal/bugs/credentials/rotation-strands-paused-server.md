# A paused server never adopts a rotated secret

- **Found by:** an independent tester.
- **How it showed:** a server that was paused during two steps kept the old secret and blocked step 3.
- **Cause:** the same as in [the gateway](rotation-strands-gateway-thread.md).
- **Fix:** the same.
- **Tried and rejected:** refusing a step while any server is down: a large fleet always has one.
- **Tests:** `test_paused_processes_load_the_secret_after_missing_every_step`,
  `tests/reproductions/rotation_strands_paused_server.py`.
