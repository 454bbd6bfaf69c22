# `gateway revoke` missed a gateway of 0.3.0 beside an idle newer one

- **Found by:** an independent tester.
- **How it showed:** the command succeeded, and the old gateway still wrote. Two testers found it separately.
- **Cause:** servers learned a name's host only from I/O, and each compared only the hosts that it had seen itself.
- **Fix:** any call of a gateway records its host, and the command compares the hosts of all servers.
- **Tests:** `UnnamedGateway.FailsTheRevocationOfAnIdleNamedOneOnItsHost`,
  `tests/reproductions/revoke_misses_old_gateway_beside_idle_one.py`.
