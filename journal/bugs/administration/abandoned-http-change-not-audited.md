# A cancelled HTTP change has no audit line

- **Found by:** an independent tester.
- **How it showed:** 24 of 51 deletions that took effect after their client had left were not logged.
- **Cause:** the cancellation also ended the task that wrote the line.
- **Fix:** the HTTP server writes the line.
- **Tests:** `tests/reproductions/abandoned_http_change_not_audited.py`.
