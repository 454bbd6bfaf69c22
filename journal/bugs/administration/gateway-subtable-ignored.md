# A subtable of [gateway] is ignored

- **Found by:** an independent tester.
- **How it showed:** the settings of `[gateway.main]` had no effect, without an error.
- **Cause:** every group accepted instance tables.
- **Fix:** only a command with `--instance` does.
- **Tests:** `test_config_error_names_its_line`, `tests/reproductions/gateway_subtable_ignored.py`.
