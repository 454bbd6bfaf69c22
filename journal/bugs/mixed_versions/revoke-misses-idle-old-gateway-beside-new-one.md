# `gateway revoke` misses an idle gateway of 0.3.0 beside a newer one (narrowed)

- **Found by:** an independent tester, in the fix for [an idle gateway](revoke-misses-idle-old-gateway.md).
- **How it showed:** both ran on one host, and the old one was idle during a rolling restart. The command succeeded, and it still wrote.
- **Cause:** a name that a newer gateway has declared stands only for that gateway.
- **Fix:** a server stores the hosts from which such a gateway is connected. After a restart, the revocation of a name on one of them
  takes effect but fails, until that gateway calls this server again or the secret is rotated.
- **Rejected:** failing for every known name would restore [another bug](revoke-fails-after-old-gateway-stops.md).
- **Cost:** the failure also occurs if the old gateway was stopped after the restart. Two optional fields.
- **Open:** a gateway that has been idle since the servers ran an earlier version is on no disk and sends nothing. The servers have
  the same state without it, and must then let the revocation of a connected gateway succeed, as 0.4.0 does.
- **Tests:** `UnnamedGateway.FailsTheRevocationOfANamedOneOnItsHostAfterARestartUnlessItHadStopped`,
  `tests/reproductions/revoke_misses_idle_old_gateway_beside_new_one.py`, and the expected failure `UnnamedGateway.KnownIssue*`.

An independent review accepted the argument for the open case, given that this revocation must succeed without a rotation of the secret.
