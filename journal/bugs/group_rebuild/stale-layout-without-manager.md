# An attachment without a manager missed a confirmed change

**Found by** a review of the documented limits. After a power loss directly after `credential revoke`, with only a
minority of the voters back, a gateway accepted the key in 2 of 6 simulated runs. An old size or a deleted volume has
the same cause.

**Cause.** A change was confirmed once the voters had it, but without a manager the members' catalogs answer.

**First fix.** The manager confirms a resize, a deletion or a revocation only when every member that answers has made it
durable.

**First attempt.** Creations waited too, and `storm_in_45_full_racks` then could not create two of its pools. That
set-up fails in 3 of 20 seeds with the wait and in 2 of 20 without, so the wait is not its cause, which remains open.

**What that left.** Let S be a majority of a shard's copies and a minority of the voters, cut off from the rest. A new gateway
that reaches only S must serve reads, and cannot know of a revocation or deletion. We took that for a proof, because refusing
the revocation would leave the key valid everywhere. But the change can take effect without being reported as a success.

**Second fix.** Every change, also a creation, a new credential or a target, is confirmed only once the members without it are
no majority of any shard. `volume delete` is refused beforehand in that state, unless it is forced. A
gateway without a manager no longer uses a layout that only a minority has vouched for. If the servers do not reach each other, it
asks one shard's members itself.

**Third fix.** We first built a refusal of all deletions while S is silent, and withdrew it, because a pool whose servers are down
must be deletable. An independent review named a third answer. A forced deletion now takes effect, and exits 1 as unconfirmed. An
unforced `pool delete` is refused like `volume delete`, which also protects a client that has attached only at S. The deletion of
a pool whose voters are all removed is unconfirmed while a member may remain (`VoterlessPool`).

**What remains.** `deleted_pool_serves_attachment.py` needs exit code 0 from `pool delete` after the processes of all replicas were
killed. So the command succeeds, with a warning, if the host of every replica refuses connections. [A firewall can cause that too](../deletion_guard/pool-delete-takes-rejecting-firewall-for-stop.md).
If S
returns alone, it has the same state with and without the deletion, and must serve in the second case.

**Cost.** One more call to each member, and its disk write. A member that has just failed delays the command by up to 2
s. The call has a new field; members of earlier versions answer at once. While a majority of one shard is silent, the
pool confirms no change until those servers return or are removed. If no shard has a majority and
there is no manager, an attachment fails, where only its requests did.

**Test.** `ColdStart.MinorityOfVotersRefusesCredentialThatWasRevokedJustBefore`, `ShardMajority`.
`tests/reproductions/stale_members_serve_deleted_volume.py` required exit code 0 from the forced deletion. It now repeats an
unconfirmed creation until it succeeds, and then checks the read. Release 0.5.0 [deleted the exception](../../deletion-and-names.md) for stopped replicas.

An unconfirmed `pool delete` at first [freed the name](../deletion_guard/unconfirmed-deletion-frees-pool-name.md).

An independent tester showed a further cost: `volume list`, `volume show` and `credential list` fail with two of three racks down. We
kept that, because the remaining rack may have missed a confirmed change.
