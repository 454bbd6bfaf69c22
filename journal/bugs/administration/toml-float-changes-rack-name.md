# An unquoted rack name changes

- **Found by:** an independent tester.
- **How it showed:** `rack = 3.1` became the rack `3.1000000000000001`.
- **Cause:** the parsed double was printed again.
- **Fix:** a floating-point value is taken from the source text. Such a server changes its rack name at the upgrade.
- **Tried and rejected:** the shortest representation merges the racks 3.1 and 3.10. A refusal would stop servers with
  `rack = 3.5`, which worked.
- **Tests:** `test_config_error_names_its_line`, `tests/reproductions/toml_float_changes_rack_name.py`.
