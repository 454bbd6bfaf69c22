# A returning server had no space for its seals, and never caught up

- **Found by:** the developers, after [limiting the seals](seals-fill-metadata.md).
- **How it showed:** 46,000 seals beside 12,000 volumes on disks of 4 GiB left a pool degraded after a reboot.
- **Cause:** a returning server needs the seals of all its shards, and each peer has only some. It answered, so no repair began.
- **Fix:** a replica reports that a seal of its synchronization was refused, and the manager moves it. Each move frees space
  for the server's other replicas. A destination with the same shortage is replaced too, except in a repair.
- **Cost:** those moves, and a field in a member's report.
- **Measured:** 21 moves made the pool healthy after 15 s. Two of four runs, on an overloaded host, missed the 30 s of the
  script: one only by its p99, and one because the returned server was silent, for an unknown reason. Four later runs passed, three
  of them on an overloaded host.
- **Tests:** `MetadataSpace.ReplicaWithoutSpaceForItsSealsMoves`, `tests/reproductions/returning_server_lacks_seal_space.py`.
