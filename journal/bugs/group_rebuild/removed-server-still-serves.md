# Writes to servers that were removed while they ran are lost

- **Found by:** the developers, who listed it as an assumption.
- **Outcome:** guarded where any reachable server can tell, and repaired if the servers return before `pool accept-loss`.

`server remove` refuses a server that answers, or that [gossip](../administration/remove-ignores-gossip-liveness.md) on
[any reachable server](../administration/remove-trusts-one-isolated-server.md) reports as running. A write is acknowledged only by as
many racks as the pool has copies, and a member that has the config after the removal refuses it. So the loss takes a
gateway and a whole write quorum W behind a complete partition. Let R be the other servers.

1. W is destroyed, and the operator removes it. R must continue, after `pool accept-loss`.
2. R has failed. W is a majority of the copies, and must serve reads.
3. W and R are cut off from each other, and the operator removes W.

R cannot tell 3 from 1, and W cannot tell it from 2. So both serve in 3, and W's reads miss R's writes.
Stale reads need only a removed majority of the replicas. If W is a write quorum, R serves nothing before `pool accept-loss`, so the
writes are never lost silently.

## If W is a minority of the voters

We first claimed that refusing W's writes would need a lease, and so clocks. An independent review refuted that: confirming each write
with a majority of the voters needs no clock. But it would not save W's writes.

- It breaks the promise that reads and writes continue without a manager or a pool quorum. By that promise, W must write in history 2.
- Let W acknowledge a write, with every confirmation, just before the partition. Only W stores it, because W is `copies` racks. R cannot
  tell 3 from 1, so it accepts the removal, and that write is lost like a later one.

That leaves undoing the removal when W returns, before the loss is accepted. It breaks the promise that a removed server stays out, on
which the rebuild of a group relies: R may have formed quorums without W's votes.

`tests/reproductions/removed_servers_acknowledge_writes.py` shows history 3.

A second review accepted this for stale reads, and for the loss after `pool accept-loss`. It does not cover the script, in which the
partition heals first: the intact disks could be sources without rejoining.

## Fix for a partition that heals first

A synchronization already asked removed members. But the manager started no repair without a usable replica, and W exited seconds
after it learned of its removal. Now the manager counts W's reports as a source, and its answers keep W running until the shard no
longer needs the operator. W regains no vote in any group.

After `pool accept-loss`, the manager disowned W's grants, so W erased the only copies of its writes. It now disowns no grant of a
removed server, and records the event `removed_server_returned`.

- **Not covered at first:** [a restart of W, and a majority of the voters](removed-server-is-no-source.md).
- **Cost:** a removed server exits 1 s later, up to 30 s if a manager is silent, or after the repair.
- **Tests:** `RemovedReplicas`, and the script.
