# A stopped standby blocks a replica at a new address

**Found by** an independent tester, as a cost of [bug-cloned-disk-stale-read.md](cloned-disk-stale-read.md). With two copies on two
racks, a replica that had rebooted with a new address waited for a stopped standby, although both copies ran. The status advised
`server remove`.

**Cause.** The original and the standby are a majority, and may serve reads behind a partition.

**Failed attempt.** The tester and we took a standby in a replica's rack for one without a vote, and excluded it from the wait. The script
still failed. Such a standby does vote, unless it shares a replica's server, so the change could only have admitted a clone wrongly.

**Second failed attempt** (its commit was not kept). Every read quorum had to span two racks, so that the original and its standby serve nothing and the new
process can be admitted. The script passed. But reads then failed whenever the other rack was down, which 0.4.0 serves and which takes one
fault instead of two. A gateway of 0.4.0 would also still count that quorum, and return stale data during an upgrade.

**Third failed attempt** (58e1a7b4). A process with the same host and [storage identity](disk-copy-behind-partition.md) was admitted
at any address. The script passed. But the snapshot of a virtual machine may have both, and such a clone acknowledged a write while its
original served (`ThreeCopies.CloneWithTheStorageIdentityOfItsOriginalWaitsAtANewAddress`).

**No protocol keeps both behaviors of 0.4.0.** Let A and the standby S serve reads while B's rack is down. Cut them off from B, after A's disk
was copied and a write then reached only A. They must return that write, because B may have completed its quorum. B and the copy cannot tell
this from the script's history, where A has rebooted and S has stopped. If they serve, a later read returns the previous value, against guarantee 2.
This is a choice between two outages, not a proof that this one is needed: the guarantees allow the second attempt.

**Rejected.** Admitting the process gives the stale reads back. Admitting it for reads only lets the two sides return different values
for a failed write. Without the standby's vote, the failure of either replica would block the shard, which is far more frequent.

**Changed.** The status now advises the former address, where the server is admitted at once.

**Tests.** The script, as an expected failure. `ThreeCopies.CloneWaitsWhileItsOriginalMayBeInAMajority` checks the advice.

**Ended by** the [host record](../../host-record.md). A disk that matches its record is admitted at any address. That is the third attempt, with the clone of a whole host as a stated assumption. A disk that moves to another host still waits. Since 0.6.0, this case [needs `server confirm` again](host-clone-admitted-at-another-address.md).
