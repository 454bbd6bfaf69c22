# Maintenance is admitted although writes will fail

- **Found by:** an independent tester.
- **How it showed:** in a fleet that was 96% sold, writes failed in an admitted window.
- **Cause:** the check counted each standby toward the write quorum. A full standby starts a repair, and that did not
  fit.
- **Fix:** the command is also refused if the other servers lack the capacity for all copies. `--force` still admits it.
- **Rejected:** requiring standby space for a complete overwrite, which would refuse nearly every window.
- **Tests:** `tests/reproductions/maintenance_ignores_standby_space.py`.
