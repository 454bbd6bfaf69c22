# Cancelled HTTP changes use up the connection limit

- **Found by:** an independent tester.
- **How it showed:** after 256 of them, the gateway reset new connections. The
  [cancellation](../deletion_guard/abandoned-delete-destroys-new-volume.md) caused this.
- **Cause:** the response waited 30 s for a drain callback, which a stream does not make after its end.
- **Fix:** after the end of the input, the connection polls its pending bytes.
- **Tests:** `tests/reproductions/abandoned_http_changes_block_api.py`.
