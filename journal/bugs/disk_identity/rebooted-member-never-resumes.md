# A rebooted member never resumed while requests succeeded without it

**Found by** an independent tester. Without a manager, a rebooted replica stayed inactive under load. After the next failure it
could no longer resume, and reads failed.

**Cause.** A resumption needs a config, which a gateway delivers only with a fence or for a stalled request.

**Fix.** A server that fails to reach a pool's manager applies the configs that it has stored. Reacting to data frames instead would
have missed idle shards.

**Cost.** If a cold start has no manager for 10 s, idle shards resume too, with one metadata commit per member and poll.

**Test.** `TwoCopies.RebootedReplicaResumesWithoutAnyRequest`.
