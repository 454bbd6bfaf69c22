# A search waited for a replaced disk at its former address

**Found by** the simulator, in 2 of 1,000 `small_groups` seeds. After a power loss, one of three voters returned with an empty disk
and a new address. The directory never had a leader again, and the log asked for the restart of a running server.

**Cause.** The election needed a search. A new disk answered it for its former identity only at that identity's address.

**Fix.** The search also asks the server that gossip lists with that name in that rack, as the peer monitor does.

**Cost.** None.

**Test.** None: that group [now waits for a removal](../disk_identity/namesake-forks-group.md).
