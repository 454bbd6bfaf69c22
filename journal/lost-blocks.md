# Blocks with no intact copy

## Problem

A synchronization failed at the first block that no source could read, and began again. One corrupt block therefore
stopped the drain of a 1-copy shard, and the repair of a 2-copy shard whose other replica was dead. The status gave a
count of corrupt blocks, so nobody could find and overwrite them. The simulator never saw this, because its fault model
damaged one disk at a time and ended every outage.

## What the destination stores

It must answer version queries with the lost version. Otherwise a later read quorum returns older data or zeros.

| Option | Result |
|---|---|
| Skip the block | Wrong answers. It is the planted bug `skip_lost_block`, which `--focus lost_blocks` caught with its second seed. |
| Data with a wrong checksum | Not built: recovery takes that for a torn write. |
| A list of lost blocks in the metadata map | Not built: every listing and digest would need an overlay, and the map is small. |
| A flag in the index | Clean, but a format change, while the index was being replaced. |
| A marker as the block's data (chosen) | No format or protocol change. It contains the grant's random identifier, the block index and the version, and costs one 40-byte comparison per block read. |

## When a member is unreachable

The first version stored a marker only if every member had answered, and otherwise copied all other blocks and waited.
That is safe, but the common case is a dead server, so the repair still did not end. Ending it and releasing the dead
server's grant would destroy the only intact copy when that server returns.

The member now becomes a *salvage source*: it is in no quorum, but keeps its grant. A version has the same contents
everywhere, so fetching exactly that version needs no config. Replicas report which peers they have searched, and the
manager releases the source once none needs it. No timer is involved. The suspect blocks had to become durable for this,
since a restart of all replicas would otherwise release the source.

Former members were the other candidate. They are fenced and waited for, so a dead one would keep seals alive for ever.

Two cases still wait for the member's return or `server remove`, with all other blocks copied:

- The version is above the watermark. The absent member may show that it was never acknowledged, and then the previous
  contents are the right answer. A marker would make the loss final.
- The member has 256 suspect blocks, which is all that it persists.

## The only copy of an unacknowledged write

Its holder stayed corrupt until a gateway settled the volume. The store cannot lower a version, and a discard followed by
a write would briefly report the block as never written. So the holder asks for a convergence. If another replica still
has a lower version afterwards, the write never reached a majority and no longer can, and the holder stores the previous
contents under the corrupt version. 2,000 seeds did not reach this path; a unit test does.

## Found on the way

- With the first version, 6 of 100 seeds reported `degraded` while reads of a corrupt block timed out. A block now makes
  the pool `unavailable` as soon as the reachable intact members are no majority.
- A reply took its `is_current` flag after the device read. A synchronization that ended during the read made outdated
  versions count in a read quorum. This came from reading the code.
