# `gateway revoke` keeps failing after the last gateway of 0.3.0 has stopped

- **Found by:** an independent tester, in the fix for [a missed gateway](revoke-misses-old-gateway.md).
- **How it showed:** the revocation of another, crashed gateway failed with "stop or upgrade them".
- **Cause:** only a closed link showed that the name belongs to a newer gateway.
- **Fix:** servers remember the host of each name. The revocation of a known name fails only while an unnamed gateway
  is connected from that host.
- **What remains:** that of an unknown name fails until the old gateway's host is upgraded or the servers restart.
- **Rejected:** forgetting a host when its links close. A partitioned gateway has no links either, and can return.
- **Tests:** `UnnamedGateway.FailsTheRevocationOfANamedOneOnItsHostUntilItStops`,
  `tests/reproductions/revoke_fails_after_old_gateway_stops.py`.
