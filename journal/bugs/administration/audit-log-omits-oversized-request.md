# The audit log omits requests that get 413 or 431

- **Found by:** an independent tester.
- **How it showed:** neither request left a line.
- **Cause:** the API wrote the line, and the HTTP server refused these requests before it. A change that its client
  cancelled had no line either.
- **Fix:** the HTTP server writes the line.
- **Tests:** `tests/reproductions/audit_log_omits_oversized_request.py`.
