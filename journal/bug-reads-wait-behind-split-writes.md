# Reads wait 2 s for each large write that has no quorum

- **Found by:** an independent tester.
- **How it showed:** behind 32 writes of 4 MiB on one connection, a read took 64 s.
- **Cause:** any finished request restarts the timeout after which the connection reads past blocked parts.
- **Fix:** open; none was attempted yet.
- **Tests:** `tests/reproductions/reads_wait_behind_split_writes.py`.
