# Returned replicas were no source if another replica had survived

- **Found by:** an independent tester, as a regression of [a fix](bug-paused-survivor-serves-overwritten-data.md).
- **How it showed:** a removed majority of the voters returned with two of three replicas, and exited with the only copies of writes.
- **Cause:** the rebuild now assumed lost configs here. The [check for a lost move](bug-removed-server-is-no-source.md) then compared the
  sender's three replicas with a config that had shrunk to the survivor.
- **Fix:** the comparison includes the replicas that have become former members.
- **Test:** `tests/reproductions/survivor_rejects_returned_sources.py`.
