# A pool kept five voters for ten minutes

- **Found by:** the simulator, as "wrong voter count" in about 1 of 20,000 seeds (810207277; 398 of `snapshots`).
- **How it showed:** a pool in three racks with two servers each had five voters, which do not recover from a power loss
  without one rack.
- **Wrong guess:** that `select_voters` fills up from the preferred servers, and `limit_largest_rack` trims the sixth.
- **Cause:** a new volume or snapshot did not fit into one server's metadata, so the pool
  [left that server](../space_accounting/small-server-blocks-volumes.md), and avoided it for ten minutes after its last move.
- **Fix:** one minute. The long time bought nothing: a replica does not move back by itself, and a vote or a standby leaves again
  within the 4 s for which the next command waits.
- **Rejected:** ending the eviction with the command. Each of a thousand new volumes would change the voters twice.
- **Test:** `MetadataSpace.PoolRegainsItsSixthVoterSoonAfterItHasLeftAFullServer`.
