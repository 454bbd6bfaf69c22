# An unquoted `rack = 1_10` becomes `110`

- **Found by:** an independent tester.
- **How it showed:** the racks `1_10` and `11_0` merged.
- **Cause:** an integer was formatted from its value.
- **Fix:** `rack` and `name` keep the text of an integer. Other keys still accept `10_000`.
- **Tests:** `tests/reproductions/toml_integer_changes_rack_name.py`.
