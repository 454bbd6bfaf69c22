# `PUT /api/v1/cluster` needs the first join server

- **Found by:** an independent tester.
- **How it showed:** it got 503 after that server was retired.
- **Cause:** the initialization did not use the servers that the gateway knows.
- **Fix:** it first looks for an initialized server among them.
- **Tests:** `tests/reproductions/http_init_needs_original_join_address.py`.
