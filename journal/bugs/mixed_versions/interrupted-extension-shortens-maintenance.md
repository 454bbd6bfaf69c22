# An interrupted extension shortened a maintenance window on servers of 0.4.0

- **Found by:** an independent tester.
- **How it showed:** a window of 1 h ended 30 s after the interruption.
- **Cause:** those servers return no windows, so the command took the server for a new one, and gave it a provisional
  window.
- **Fix:** the command then takes the existing windows from the server listing.
- **Tests:** `tests/reproductions/interrupted_extension_shortens_maintenance.py`.
