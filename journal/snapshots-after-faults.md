# What snapshots and clones do after faults and recoveries

Model-run testers showed that snapshots were destroyed on a timeout, a removal or one outdated report, and that they
ignored what a recovery had given up. These are the decisions behind the fixes.

## A control block without an intact copy

| Option | Result |
|---|---|
| Replace it after a longer timeout | Any timeout is a guess, and a held snapshot is lost. |
| Store the cuts in the catalog too | A cut is a version per shard, so the catalog would grow by snapshots times shards. |
| Let any cleanup without snapshots replace it | A task may be arbitrarily late, and would replace the block of a later snapshot. |
| **Wait, and replace one version once the volume has no snapshot** | Chosen. The operator decides by deleting the snapshots. |

## The hold of a clone in another pool

| Option | Result |
|---|---|
| Create the clone, and let its manager add the hold | The gap remains while that pool has no manager. |
| The same, and refuse attachments until then | Needs a new state, which older gateways ignore, and a deletion if the hold is refused. |
| **Hold the next `volume_id`, and then create the clone** | Chosen. No state lies between the steps. A hold without a clone is released after its identifier is skipped. |

## Damage after a recovery

The plan's marks were applied once, so a crash, a clone or an unmarked loss left a record wrong. The manager now derives
the damage from the configs whenever they or the volumes change. Where a shard only may have moved, expiring its
snapshots would destroy intact ones, so the manager reads the cuts instead. Returning every flattened clone to
`flattening` was rejected for the same reason: its later snapshots would count as needing a source that may be deleted.

## A revived cut whose slot is live

The survivor of a recovery may have missed both the deletion of a snapshot and a resize over its slot. Its old entries
are then read as live blocks. This is still open. The options below were worked out on paper, and only the last was built.

| Option | Why it is not enough |
|---|---|
| Clear the slot, as any cleanup does | It destroys the tenant's writes since the recovery. A volume that 0.5.0 has recovered may have had them for months. |
| Clear only the versions from before the loss | No config records which those are. The clearing races with the tenant's writes, and reads are wrong until it ends. |
| Hold the tenant's requests to such addresses until the cleanup | Gateways of 0.5.0 do not, so clearing is still unsafe. Each takeover of a large volume would wait for its control block. |
| Refuse the resize until every replica has the cleanup | It fails resizes during an outage, and old disks and missed moves remain. |
| **Drop the cut, and clear nothing that is live** | Chosen. No write is lost. The manager's server runs this cleanup, because a gateway of 0.5.0 would clear the slot. |
