# A path that drops large packets made a readable pool unavailable

**Found by** the simulator: seeds 95034113 and 220002636 at 7da1307, and 1388 at b97ca99. A pool without a manager served
every read, and its status said that no shard had a read quorum and named running servers as unreachable.

**Cause.** The voter that inspects the shards gives each member 0.4 s. Heartbeats passed the faulty port, and the layout in the
answer did not. The [black hole detector](../../black-holes.md) needs two link timeouts of 3 s, so the first two statuses were wrong.
A command never lives long enough to detect such a path to the manager.

**Fix.** After 0.1 s, the inspection repeats a late call on a link of its own with small segments. It does not if the first
link is still connecting, or in an overload. Commands and the HTTP API always use small segments.

**Rejected.** Small segments after one timeout: the first status stays wrong, and every pause slows a data link. Separate links
for all control calls: one more connection between any two servers that copy.

**Cost.** One handshake per late member and inspection. Nothing on the I/O path.

**Test.** `StateWithoutManager.PathsThatDropLargePacketsDoNotHideMembers`.
