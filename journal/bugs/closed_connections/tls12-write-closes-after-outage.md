# After an outage, a large write over TLS 1.2 closed its connection

- **Found by:** an independent tester.
- **How it showed:** a 32 MiB write failed on a healthy pool. Two testers found it separately.
- **Cause:** [an earlier fix](tls-reads-wait-behind-takeovers.md) skipped the joint takeover of a shard until a
  write to it succeeded, however old the failure was.
- **Fix:** the takeover is skipped only while writes wait for the shard, and for 1 s after the failure.
- **What failed:** without that second, the next write was read before the first had reached the shard, and
  `tls_reads_wait_behind_takeovers` failed.
- **Tests:** `RequestQueue.RangeIsAcquiredAgainAfterAnOutage`, `tests/reproductions/tls12_write_closes_after_outage.py`.
