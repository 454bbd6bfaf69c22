# One pool's unmet target refuses every maintenance

- **Found by:** an independent tester.
- **How it showed:** after `pool set --capacity 16TiB` on a small fleet, the command reported a shortfall of 48 TiB. The
  [check of the capacity](maintenance-ignores-standby-space.md) caused this.
- **Cause:** it summed the targets.
- **Fix:** it counts only the capacity that a pool holds.
- **Tests:** `tests/reproductions/unmet_target_refuses_maintenance.py`.
