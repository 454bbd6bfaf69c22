# Reads waited 2 s for each large write that had no quorum

- **Found by:** an independent tester.
- **How it showed:** behind 32 writes of 4 MiB on one connection, a read took 64 s.
- **Cause:** any finished request restarted the timeout after which the connection reads past blocked parts.
- **Fix:** the timeout runs from when the oldest running request became the oldest.
- **Rejected:** counting only successful writes as progress. Writes to a healthy shard would still restart the timeout.
- **Tests:** `TransmissionTest.BlockedSplitWritesDelayTheReadsBetweenThemOnlyOnce`,
  `tests/reproductions/reads_wait_behind_split_writes.py`.
