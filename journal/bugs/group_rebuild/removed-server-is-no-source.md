# Removed servers that returned were no source after a restart, or with a majority of the voters

- **Found by:** the developers, as limits of [an earlier fix](removed-server-still-serves.md).
- **How it showed:** replicas were removed behind a partition, acknowledged a write and returned. They exited with its only copies, and
  the shard waited for `pool accept-loss`.
- **Cause:** only the process that the config names was a source, and none after a rebuild that may have lost configs. Removed servers
  also kept reporting to their own manager.
- **Fix:** the manager rejoins a removed server like any restarted member. After a reboot it waits until every member runs, and the
  disk counts as unverified. After a rebuild, a server is a source if its stored config has the same replicas and no move: each move
  involves a majority of the replicas, so a majority of such servers has every write. A removed manager refuses reports.
- **Cost:** one optional field.
- **Withdrawn:** the same for a server that [restarts after it has learned of its removal](restarted-removed-servers-serve-old-data.md).
- **Open:** a removed majority of the voters that has moved the shard, or had an even number of copies, where an unknown standby may
  have voted. The shard then fails reads until `pool accept-loss`, and the disks keep the data. A fix must adopt the configs of a forked
  group. That was not built.
- **A lead that is no bug:** a removed minority keeps running while its shard waits, because the others may still return. It exits after
  `pool accept-loss` (`ThreeRemovedReplicas`).
- **Tests:** `RemovedReplicas.AreCopiedAfter*`, `RemovedVoterMajority*` with two expected failures, and
  `TRIGGER=restart tests/reproductions/removed_servers_acknowledge_writes.py`.
