# A closed connection overwrote a write of an open one

**Found by** an independent tester. A client closed one of its two connections during a 32 MiB write, and zeroed the
range on the other. Parts of the first write landed after that acknowledgment.

**Cause.** A write asked whether its socket was open on arrival and after a fence, but not after it had waited for the
budget or the bulk window.

**Fix.** Each shard session remembers which connection wrote which blocks, in at most 64 ranges. A write that overlaps
another connection's counts as a fence, so each connection is checked again, under the block lock. Zeroing is recorded
before its probe, because it may send no write. This also covers TCP, where the manual had excluded the case.

**Rejected.** A `poll` before every write does not see a FIN behind unsent data. A probe at each change of writer costs
a round trip for most writes of a client with several connections.

**Cost.** One `poll` call per conflict, or a round trip over TCP. Merged ranges cause false conflicts between
connections that write at random. One connection has none. Four TLS connections reached 15,200 random writes a second,
against 19,200 with 0.4.0 (real processes, one run each, on an overloaded host).

**Test.** `SecondConnection.*`, `RecentWriters.MissesNoConflict`.
