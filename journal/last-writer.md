# The last writer of a shard

## Problem

A gateway that must send a write again could see that a block had a newer version, but not why. A reader's settlement, a
snapshot's cut and a flatten store versions too. NBD took all of them for a competing write, and closed the connection of
the only client. vhost-user could afford no error, so it took none of them for one, and replaced acknowledged writes.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Request identifiers with completion records | Each write, the store's format and synchronization | Exact, but on the path of every request |
| The version of the last tenant write in each block | A disk format | Does not tell the guest's own writes from another's after a crash |
| A tombstone at a reserved address, whose version is the record | A read in each fence | 0.5.0 takes any address there for a snapshot's control block |
| A record only in the members' memory | None | After a restart of the members, the only guest gets errors |
| A durable record per volume and shard, in the commit state | One durable round per change of the writer, and about 24 bytes | Chosen |

## Decisions

- The record says "only this writer has written above this version". The first design kept only the writer's name. A
  writer that registered again then cleared its own older requests, and a second crash lost the conflict.
- A session trusts only a record that it has stored itself. One that a fence reports may be on a minority.
- The guest's memory keeps, per shard, a floor below its unfinished writes, and zero if there is none. A request that
  was never sent therefore cannot fail.
- Retries stay in the device, and repeat only the failed pieces. Moving them into the shard would have kept requests
  open through a recovery that must replace the volume's map.
- Overlapping writes of a guest wait until the ring has the earlier completion. A lock per piece is not enough: the
  guest could overwrite a finished piece, and a crash would then repeat it.
- Writers that alternate within a second store a shared record, and pay nothing further. A writer's first record always
  has its name, so that a guest that boots right after an import is the only writer.
- Members mark the epoch of a 0.5.0 gateway as shared at its fence. Marking it at its first write would spare its readers,
  but a settlement can spread a write that only a minority has, without that minority's mark. A fence of all members
  [can show](bugs/mixed_versions/reader-of-previous-release-fails-write.md) that it has only read.
- A new gateway that only reads says so in its fence even if it has not seen the version gate. The task runner of a
  server has a new endpoint for each task, and would otherwise have counted as a writer.
- The source of a live migration has requests that no gateway ever started. Treating them as started would fail the
  queued writes of any two guests that share a volume, at each restart of a gateway. The destination's first record
  therefore marks the migration, and only that mark fails a queued request. At first it failed only those whose blocks had
  changed. The simulator then showed the source applying a write that the destination had failed.

- The seal allowance stays at 144 bytes per object. With 168, small disks held fewer volumes. The record fits, because a
  grant reserves the allowance twice, and a second seal needs no second key.

- Each takeover that may follow another writer is a period of its own. Joined with an earlier one, it made a closed
  connection's own write look like another client's, and the simulator found a dropped write.

## What remains

- With a second writer in the shard, a block that a settlement has stored again still counts as written. So does a
  guest's own recent write, if two guests of one gateway interleave.
- A guest registers in each shard within milliseconds of its start. If its gateway dies before that, and the guest then
  migrates, the destination may fail a started write.
- Another guest of a shared volume cannot tell that it is not the source. Its waiting writes fail after a restart of its
  gateway, in the shards that it has not written since the migration.
- Without a started request, the ring has no tag, and [a digest of its indices](bugs/repeated_writes/sides-of-a-migration-miss-each-other.md)
  replaces it.
- The source's tag in the ring has 16 bits. The destination takes one other guest in 65,535 for the source.
