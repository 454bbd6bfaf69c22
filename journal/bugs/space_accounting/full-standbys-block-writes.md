# Writes wait for a repair once the standbys are full

- **Found by:** the developers, in [a generated scenario](../../standby-space.md#what-remains).
- **How it showed:** with three racks at 80% sold, a server failed, and writes waited up to 21 s.
- **Cause:** a standby stores the missing copy in its server's ungranted capacity, which ran out.
- **No complete fix exists.** With as many racks as copies, each write needs a copy in the rack of the failed server. Let the
  tenants write more distinct blocks than that rack's other servers hold. An acknowledgment then breaks guarantee 1, and
  guarantee 4 lets the degraded pool refuse. A reviewer noted that this does not cover the run above, whose rack had room.
- **Tried:** standbys borrow up to a tenth of a store that is sold but not filled. That postpones the wait, and can
  [fail another pool's writes](standby-data-takes-granted-space.md), so we did not widen it.
- **Failed attempt** (7373e8d5): replacing a standby whose data exceeds its server's unsold capacity. The test below failed as before, because
  its rack has no third server. We built no case that it helps: a repair already takes any room that holds a shard.
- **One cause with room in the rack** was [a deadlock of the repair](standby-data-deadlocks-repair.md).
- **Tests:** `KnownIssue.FullStandbysBlockWrites`, which also checks the degraded state and a read.

[Reserved space](../../reserved-space.md) has since replaced these rules and their tests.
