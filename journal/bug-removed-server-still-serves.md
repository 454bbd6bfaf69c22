# Writes to servers that were removed while they ran are lost

- **Found by:** the developers, who listed it as an assumption.
- **Outcome:** guarded where any reachable server can tell, and otherwise impossible to fix.

`server remove` refuses a server that answers, or that [gossip](bug-remove-ignores-gossip-liveness.md) on
[any reachable server](bug-remove-trusts-one-isolated-server.md) reports as running. A write is acknowledged only by as
many racks as the pool has copies, and a member that has the config after the removal refuses it. So the loss takes a
gateway and a whole write quorum W behind a complete partition. Let R be the other servers.

1. W is destroyed, and the operator removes it. R must continue, after `pool accept-loss`.
2. R has failed. W is a majority of the copies, and must serve reads.
3. W and R are cut off from each other, and the operator removes W.

R cannot tell 3 from 1, and W cannot tell it from 2. So both serve in 3, and W's reads miss R's writes. Refusing only
W's writes would need a lease from a manager: safety would rest on clocks, and every election could stop I/O.
