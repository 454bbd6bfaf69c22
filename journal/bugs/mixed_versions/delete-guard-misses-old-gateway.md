# A volume in use through a gateway of 0.3.0 was deleted without `--force`

- **Found by:** an independent tester.
- **How it showed:** `volume show` said "Attached no" while a client wrote, and `volume delete` succeeded.
- **Cause:** that version reports traffic per pool, and no attachments. The manager ignored such reports.
- **Fix:** such a report counts as an attachment of every volume of the pool for 30 s. An idle gateway of 0.3.0 sends
  nothing, and stays unknown.
- **Tests:** `DeleteGuard.CoversTheTrafficOfAGatewayThatReportsNoAttachments`,
  `tests/reproductions/delete_guard_misses_old_gateway.py`.
