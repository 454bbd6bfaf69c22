# A revoked gateway keeps its HTTP API

- **Found by:** an independent tester.
- **How it showed:** a revoked gateway with the cluster secret deleted a volume and readmitted itself over HTTP.
- **Cause:** the HTTP thread's links declared a user, not the gateway.
- **Fix:** they declare the gateway's name with the new field `is_gateway_api`. Servers of 0.4.0 ignore the field. Audit
  lines now name the gateway.
- **Tests:** `test_revocation_cuts_off_the_http_api_and_refusals_are_audited`,
  `tests/reproductions/revoked_gateway_keeps_http_links.py`.
