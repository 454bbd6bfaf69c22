# `gateway revoke` misses an idle gateway of 0.3.0 beside a newer one (open)

- **Found by:** an independent tester, in the fix for [an idle gateway](bug-revoke-misses-idle-old-gateway.md).
- **How it showed:** both ran on one host, and the old one was idle during a rolling restart. The command succeeded, and it still wrote.
- **Cause:** a name that a newer gateway has declared stands only for that gateway.
- **Fix:** none was built. Failing for known names too would restore [another bug](bug-revoke-fails-after-old-gateway-stops.md).
  A durable record of the hosts would narrow it.
- **Test:** `tests/reproductions/revoke_misses_idle_old_gateway_beside_new_one.py`, expected to fail.
