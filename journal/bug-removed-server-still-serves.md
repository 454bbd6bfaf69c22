# Writes to servers that were removed while they ran are lost

- **Found by:** the developers, who listed it as an assumption.
- **Outcome:** guarded where any reachable server can tell. Otherwise the stale reads are unavoidable, and the lost writes
  are open in part.

`server remove` refuses a server that answers, or that [gossip](bug-remove-ignores-gossip-liveness.md) on
[any reachable server](bug-remove-trusts-one-isolated-server.md) reports as running. A write is acknowledged only by as
many racks as the pool has copies, and a member that has the config after the removal refuses it. So the loss takes a
gateway and a whole write quorum W behind a complete partition. Let R be the other servers.

1. W is destroyed, and the operator removes it. R must continue, after `pool accept-loss`.
2. R has failed. W is a majority of the copies, and must serve reads.
3. W and R are cut off from each other, and the operator removes W.

R cannot tell 3 from 1, and W cannot tell it from 2. So both serve in 3, and W's reads miss R's writes. Stale reads
need only a removed majority of the replicas, and no `pool accept-loss`.

We first claimed that refusing W's writes would need a lease, and so clocks. An independent review refuted that: history 2
requires only reads, and confirming each write with a majority of the voters needs no clock. The proof covers lost writes
only if W also has a majority of the voters, so that it must write in history 2. For any other W the loss is the price of
keeping the voters off the I/O path, and is open: `tests/reproductions/removed_servers_acknowledge_writes.py`.
