# One corrupt block keeps a rebooted replica from recovering (open)

- **Found by:** the simulator (seed 410041710 at 76353f5).
- **How it showed:** a whole shard was unreadable with a majority of its replicas, after a reboot with one member absent.
- **Cause:** a peer had a newer, unsettled version of one block, and that copy was corrupt. The rebooted replica may have acknowledged
  that version, so it waits for the absent member.
- **Failed attempt** (its commit was not kept): only one disk is faulty at a time, so the corrupt peer vouches for the rebooted disk. The shard then serves.
  But a bad sector can be months old, and beside an old disk it would turn this wait into a stale read of an acknowledged write.
- **Rejected:** a lost block marker would make a failed write final, and so destroy the previous contents.
- **Not built:** a replica that is current except for a list of blocks.
- **Test:** `KnownIssue.CorruptFailedWriteBlocksTheRecoveryOfARebootedReplica`, as an expected failure.
