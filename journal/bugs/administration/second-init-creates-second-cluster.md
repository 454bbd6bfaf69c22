# A second `cluster init` creates a second cluster

- **Found by:** the developers, who listed it as a limit.
- **How it showed:** the command is documented as idempotent, but one that reached only a new server, or one side of a
  partition, created another cluster. After a loss of the directory it could create that twice.
- **Cause:** it took silent servers for absent ones.
- **Fix:** it reserves a majority of the servers that gossip knows, counting the 128 with the lowest
  identifiers. For a new cluster, most of the servers' own join addresses must also answer or be known to gossip.
  A reservation names the server that will create the directory, and a later command waits for that one, so safety no
  longer rests on the reservation's 6 s.
- **Second fix:** reservations were in memory, so an interrupted command was forgotten if its founder was cut off and all
  others restarted. Each server now stores the founder before it answers, and names it until it is removed
  (`DirectoryTest.InitWaitsForTheFounderOfAnInterruptedOne`). That costs one metadata write per server.
- **Cost:** the command fails after 15 s while half of the servers are silent, and names them.
- **Tried and rejected:** a majority of the join addresses alone refuses a fleet that is connected, but has lost two of
  its three join servers. A majority for the final announcement changes only the exit code: the directory exists by then.
- **Tests:** `DirectoryTest.InitCreatesNoSecondClusterOnAnIsolatedNewServer`, `InitNeedsAMajorityOfTheKnownServers`,
  `LostDirectory.IsNotCreatedByAMinorityOfTheServers`.

## What no protocol can prevent

Let S be servers that are a majority of all that they have heard of, by gossip or by `--join`.

1. The others have failed, and there are no further ones. The command must create a cluster.
2. The others are cut off, and form a majority with servers that S has never heard of. They are initialized.

S has the same disks, options and messages in both.

## Why half of the join addresses must have answered

Let S be servers that have reached at most half of their join addresses, and have never heard of the others.

1. Nothing runs at those addresses.
2. Servers with the same join list run there, behind a partition, and `cluster init` is run on both sides.

S has the same state in both, and in the second the other side can be its mirror image. A rule that accepts S thus creates two
clusters. At exactly half, a fixed order of the addresses could break the tie, but only if all servers spell them alike. The
message names the addresses to start or omit.
