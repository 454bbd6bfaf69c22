# Reads waited behind large writes once the first ones had timed out

- **Found by:** an independent tester.
- **How it showed:** in an outage of over 25 s, reads took up to 22 s.
- **Cause:** after [the first fix](reads-wait-behind-split-writes.md), each timeout still changed the oldest
  request, and so counted as progress.
- **Fix:** a connection applies no backlog limit for 2 s after a failure.
- **Tests:** `TransmissionTest.FailingSplitWritesDelayNoRead`,
  `tests/reproductions/reads_wait_behind_expiring_writes.py`.
