# A dry run accepts an invalid maintenance duration

- **Found by:** an independent tester.
- **How it showed:** 48 h passed the dry run, and the request got 400.
- **Cause:** only the real request validated it.
- **Fix:** the API and the command validate it first.
- **Tests:** `test_dry_run_of_a_maintenance_validates_the_duration`,
  `tests/reproductions/maintenance_dry_run_accepts_invalid_duration.py`.
