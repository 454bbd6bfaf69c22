# An attachment without a manager missed a confirmed change

**Found by** a review of the documented limits. After a power loss directly after `credential revoke`, with only a
minority of the voters back, a gateway accepted the key in 2 of 6 simulated runs. An old size or a deleted volume has
the same cause.

**Cause.** A change was confirmed once the voters had it, but without a manager the members' catalogs answer.

**Fix.** The manager confirms a resize, a deletion or a revocation only when every member that answers has made it
durable.

**First attempt.** Creations waited too, and `storm_in_45_full_racks` then could not create two of its pools. That
set-up fails in 3 of 20 seeds with the wait and in 2 of 20 without, so the wait is not its cause, which remains open. A
creation needs no wait: a catalog without the volume makes an attachment wait, and a member stores the volume before its
first write.

**What remains.** Let S be a majority of a shard's copies and a minority of the voters, cut off from the rest. In one
history the rest confirms a revocation, and in the other it does not. A new gateway that reaches only S sees the same in
both, and must serve reads in the second. Only refusing revocations while any shard is unreachable would avoid that, and
would leave the key valid everywhere. A member whose disk is stalled or full counts as cut off.

**Cost.** One more call to each member, and its disk write. A member that has just failed delays the command by up to 2
s. The call has a new field; members of earlier versions answer at once.

**Test.** `ColdStart.MinorityOfVotersRefusesCredentialThatWasRevokedJustBefore`.
