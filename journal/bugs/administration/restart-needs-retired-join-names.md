# A server cannot restart once the names of its join hosts are deleted

- **Found by:** an independent tester.
- **How it showed:** with a wildcard `--listen`, every restart waited for ever.
- **Cause:** the advertised address came only from the route to a join address.
- **Fix:** the server saves the host that it found in `advertised-host` in its data directory, and uses it if no join
  address has a route and it still has that address.
- **Tests:** `tests/reproductions/restart_needs_retired_join_names.py`.
