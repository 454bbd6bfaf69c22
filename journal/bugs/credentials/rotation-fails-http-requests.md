# Step 2 of a rotation fails calls in progress

- **Found by:** an independent tester.
- **How it showed:** HTTP requests got 503 "the secret has changed".
- **Cause:** links on the previous key were closed at once.
- **Fix:** such a link takes no new calls, and is closed once it has none.
- **Tests:** `tests/reproductions/rotation_fails_http_requests.py`.
