# Rollback

## Problem

A tenant could read a snapshot, but needed a full copy to return to it. A rollback changes many shards, its runner can crash or pause, and a gateway
that the manager takes for gone can return with a client. No tenant may see a volume of which only a part is restored.

## Decision

**The catalog closes the volume, and the manager's server copies the changed blocks back by ordinary writes.** A block has changed if its version is at
or above the cut. The newer snapshots keep their contents as after any other write.

| State | Tenants | Runner | Ends after |
|---|---|---|---|
| No record yet | Served | Measures | The volume is detached, and the members have granted the space. A failure changes nothing. |
| `COPYING` | Refused | Writes | The catalog is confirmed, every shard is fenced, and every block is restored. |
| `FINISHING`, `ABORTING` | Refused | Refused | The catalog is confirmed, and every shard is fenced again. |
| `FINISHED`, `ABORTED` | Served | Refused | |

Members report the record with each fence, as they report the holder of an exclusive volume. A confirmed state is in every majority, so each later epoch
knows it, and the runner's fence ends the earlier ones. A gateway checks the record after it has admitted a request to an epoch. Before it refuses one,
it fences once more, so it learns of the end without a manager.

| Question | Choice | Rejected, and why |
|---|---|---|
| Where is the flag? | In the catalog | In each control block, as first designed. An owner reads that block while it already serves, so every read would have had to wait for it, and fail with it. |
| Copy, or move the cut? | Copy | Members would have to return an older version than their newest. Synchronization and settlement rely on the opposite. |
| Is one state enough? | No | A tenant could learn of the end before a majority stores it. After a restart of the members, a paused runner would then overwrite its writes. |
| In how many racks is a state confirmed? | As many as a write | With fewer, a recovery could return to `COPYING` and erase acknowledged writes. |
| Space | The runner counts the data between the target's cut and the newest. The manager raises the allowances by that, in memory. | The volume's size as a bound would refuse most rollbacks in a full fleet. |
| A client whose gateway was silent | Its requests fail until all connections of that gateway to the volume are closed, if one had succeeded before. | Comparing with the record at the attachment: a gateway's cached record can be older than a new client. |
| A vhost-user guest whose gateway restarted | Its inflight region keeps the `rollback_id` of its first successful request, and the gate refuses it after a later rollback. | Storing the ID at the connection: the record can be outdated until a fence. |
| A snapshot block that is lost | The rollback waits and reports it. `--abort` opens the partly restored volume. | Reading everything first doubles the reads, and cannot rule out a later loss. |

## Limits

- A new manager starts the copy over. The restored blocks are above the cut, like any other change. A repeated rollback copies them again too.
- A rollback needs a majority in every shard of its pool, because it confirms the catalog.
- An NBD client that reconnects after a rollback looks like a new one, and is served. So is a guest that has migrated or reset its device since its last request.
- The volume keeps its size. What a resize has added becomes zeros.

## Tests

Half of the seeds of `--focus snapshots` have a volume that an operator rolls back while unreported tenants use it. The checker enters each rollback as one
write of the whole volume, at the instant of its last commit, so any partly restored state is not linearizable. Seeds catch `rollback.admit_tenants` and
`rollback.skip_trimmed_blocks`. None of 400 had a late write of a runner, so `LateRunner` replays a task after the end.
