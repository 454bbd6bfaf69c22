# A large TLS 1.2 write closed its connection beside a writer of other blocks

- **Found by:** an independent tester.
- **How it showed:** five of five writes of 32 MiB failed, without a fault.
- **Cause:** beyond 64 entries, the ranges of different connections merged, and each false conflict needed a probe.
- **Fix:** a range merges with the nearest one of its own connection. Connections whose writes interleave closely still
  have false conflicts.
- **Tests:** `RecentWriters.FindsNoConflictBetweenSeparateRegions`,
  `tests/reproductions/tls12_write_closes_beside_disjoint_writer.py`.
