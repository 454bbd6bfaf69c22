# The audit log omits refusals and gateway credentials

- **Found by:** an independent tester.
- **How it showed:** requests that got 401 or 403, and `gateway credential`, left no line.
- **Cause:** the log statement followed the refusals, and a credential is derived by the client after a plain query.
- **Fix:** one statement logs every response to a request other than `GET`, with its status code. The query says that it
  is for a credential.
- **Tests:** `test_revocation_cuts_off_the_http_api_and_refusals_are_audited`,
  `tests/reproductions/audit_log_omissions.py`.
