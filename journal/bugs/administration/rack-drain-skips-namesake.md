# A rack's drain skips a silent namesake

- **Found by:** an independent tester.
- **How it showed:** the drain succeeded while a restarting server of the rack kept its data.
- **Cause:** the listing hides a silent server behind a running one with its name and rack.
- **Fix:** the drain considers every identity of the rack. A silent namesake stops it while a pool or the directory
  refers to it.
- **Tests:** `tests/reproductions/rack_drain_skips_namesake.py`.
