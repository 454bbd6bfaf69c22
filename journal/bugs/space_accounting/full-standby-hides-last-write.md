# A full standby made a volume's last acknowledged write unreadable

**Found by** an independent tester.

**Symptom.** With two copies, one replica is down and no server has room for a repair. The other replica and the voting
standby acknowledge a write, another volume fills the standby, and the gateway restarts. Reads of that block fail after
25 s, and the status names no block. The data is intact, and is readable once the replica returns or a server is added.

**Cause.** The last write stays above the watermark. With a member absent, `list_unsettled_ranges` has it stored again,
although a write quorum reports it. The standby refuses that, so the block is
[deferred](../failed_writes/full-replica-blocks-reads.md), and each read needs the same rewrite.

**Fix.** A full standby accepts a write if it already stores data in all of its blocks, as a full replica does. That takes no
further space.

**Wrong guess.** We first looked for a way to skip the rewrite. A seal cannot keep a version valid in only some of its blocks,
and the absent member may have other blocks of the same write.

**Cost.** One index lookup per write that a full standby would refuse.

**Tests.** `SettlementTest.FullStandbyAcceptsTheRewriteOfTheLastWrite`, `full_standby_hides_last_write.py`.
