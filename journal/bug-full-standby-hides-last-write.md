# A full standby makes a volume's last acknowledged write unreadable (open)

**Found by** an independent tester.

**Symptom.** With two copies, one replica is down and no server has room for a repair. The other replica and the voting
standby acknowledge a write, another volume fills the standby, and the gateway restarts. Reads of that block fail after
25 s, and the status names no block. The data is intact, and is readable once the replica returns or a server is added.

**Cause.** The last write stays above the watermark. With a member absent, `list_unsettled_ranges` has it stored again,
although a write quorum reports it. The standby refuses that, so the block is
[deferred](bug-full-replica-blocks-reads.md), and each read needs the same rewrite.

**Not fixed, and not attempted.** Skipping the rewrite changes which versions a seal must keep valid when a member is
absent. A mistake there voids an acknowledged write or revives a failed one, and there was no time to verify it.

**Test.** The script, as an expected failure.
