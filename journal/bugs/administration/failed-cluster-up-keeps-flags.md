# A failed growth of a local fleet is saved

- **Found by:** an independent tester.
- **How it showed:** after `cluster up --servers 6` had failed on a used port, the fleet no longer started.
- **Cause:** the count was saved before any port was checked, and cannot be lowered.
- **Fix:** the new ports are checked first.
- **Tried and rejected:** restoring the file after any failure: an added server may already hold data.
- **Tests:** `test_failed_growth_is_not_saved`, `tests/reproductions/failed_cluster_up_keeps_flags.py`.
