# One pool's token took all HTTP connections of a gateway

- **Found by:** a model-run tester.
- **Symptom:** 300 slow requests of one tenant made the gateway reset 85% to 95% of the requests of all other tokens.
- **Cause:** Nothing counted the connections by their token.
- **Fix:** A connection is charged to its pool until the response is sent. A pool may have as many as are left of the
  224 that tenants share, and gets 503 beyond that. A fixed limit of 32 would have refused one tenant's automation on an
  idle gateway.
- **Test:** `test_busy_token_leaves_http_connections_to_the_others`.
