# `cluster init` refuses a healthy fleet whose join lists use host names and differ by rack

- **Found by:** an independent tester, in the fix for [a second cluster](second-init-creates-second-cluster.md).
- **How it showed:** the command named running servers as silent.
- **Cause:** it judged the join addresses from its last round of answers without calling them.
- **Fix:** it repeats the round until the answers name no new join address.
- **Test:** `tests/reproductions/init_refuses_per_rack_join_names.py`.
