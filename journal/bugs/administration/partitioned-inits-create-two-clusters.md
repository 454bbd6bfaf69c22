# Two `cluster init` commands create two clusters after a partition during the start

- **Found by:** a reviewer, in simulation.
- **How it showed:** all servers join 0, 1 and 2. After 0 and 1 have gossiped, {0, 3} and {1, 2} are partitioned, and
  2 and 3 start. Both sides were initialized.
- **Cause:** {0, 3} was a majority of the servers in its gossip, and the silent 1 counted as a join address that answers.
- **Fix:** the servers that answer must also be a majority of those in gossip and the silent join addresses together.
- **Cost:** a silent server [counted twice](init-counts-silent-server-twice.md).
- **Rejected:** this condition alone. It accepts both sides of an early partition if each has many servers.
- **Test:** `PartitionedInit.CreatesAtMostOneCluster`.
