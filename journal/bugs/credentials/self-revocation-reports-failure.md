# A gateway that revokes itself reports a failure

- **Found by:** an independent tester.
- **How it showed:** 503 and then 403, although it was revoked. The fix of [its HTTP
  links](revoked-gateway-keeps-http-links.md) caused this.
- **Cause:** the servers close its links before they respond.
- **Fix:** after a failed broadcast, a server's refusal that names this gateway as revoked counts as the confirmation.
- **Tests:** `tests/reproductions/self_revocation_reports_failure.py`.
