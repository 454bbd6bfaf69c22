# A pool with an unreadable block was only degraded

**Found by** the simulator: 1 of 400 `absent_racks` seeds, and seed 614 at 20eccf0. Reads of a
[hidden block](../../../docs/internals/replication.md#void-versions-that-stay) failed, and the state was degraded.

**Cause.** Only a synchronizing replica reported such a block, and as a delay of its repair. Without a repair, or without a
manager, nothing did.

**Rejected.** Calling that report unavailable: a move also waits for blocks that are readable. Failed requests as the signal:
the state would depend on the tenant's traffic.

**Fix.** Every hidden block has a void version on a reachable member. While a member has one, it asks its peers every 2 s and
resolves the versions as a read does. If the read would wait, the manager or the inspection reports the pool as unavailable and
names the range.

**Limits.** A member examines its first 64 void extents. A peer that only this member cannot reach counts as absent.

**Cost.** One call per peer every 2 s from a member with a void version. Nothing otherwise, and no new field.

**Test.** `StateWithHiddenBlock`.
