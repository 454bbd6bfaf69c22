# Over TLS 1.2, a large overwrite of another connection's blocks closed the connection

- **Found by:** an independent tester.
- **How it showed:** a 32 MiB write to a wide pool failed, without any fault.
- **Cause:** the first piece in each shard was a conflict, so each part needed its own probe.
- **Fix:** the gateway records the writer of the whole range before the first part.
- **Tests:** `RequestQueue.AcquiredRangeHasNoConflictWithEarlierWriters`,
  `tests/reproductions/tls12_overwrite_closes_connection.py`.
