# A founder whose disk is known to be old leads beside an empty server

- **Found by:** a reviewer, in simulation.
- **How it showed:** behind a partition with one new server, the founder led a second directory.
- **Cause:** the answer of any other server ended [its search](../group_rebuild/sole-voter-forks-after-search.md).
- **Fix:** for the directory, only a published voter counts, or a server that has or had a replica. A pool's search
  already waits for the directory.
- **Cost:** if no such server is left, the founder needs a reboot. Its log says so.
- **Rejected:** counting the servers that the disk names at the start. After one more restart it names the new server.
- **Test:** `Founder.WithAKnownOldDiskDoesNotLeadBesideAnEmptyServer`.
