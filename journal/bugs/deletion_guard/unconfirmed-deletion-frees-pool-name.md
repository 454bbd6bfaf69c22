# An unconfirmed deletion frees the pool's name

- **Found by:** an independent reviewer.
- **How it showed:** with two of three replicas down, `pool delete --force` was unconfirmed, but its repetition said that the pool
  did not exist. A new pool took the name, and a gateway that reached only those two replicas returned the deleted data under it.
- **Cause:** the manager freed the name first, and ended the group whatever the outcome of the confirmation.
- **Fix:** the confirmation comes first. Until it succeeds, the group and its directory entry stay, and the status names the
  servers to restart or remove. A pool without voters has no manager to wait, so its deletion is refused while a member is down.
- **Rejected:** sending the members their tombstones before the confirmation. A member with a tombstone ends the group as soon as it
  is asked to vote, and nobody would then free the name.
- **Cost:** the name is unusable for that time. The reachable grants are released at once, as before.
- **What remains:** the deletion of a voterless pool whose members all run is unconfirmed and frees the name. They release their
  grants at their next lookup in the directory.
- **Tests:** `UnconfirmedPoolDeletion`, `VoterlessPool.KeepsItsNameUntilItsSilentMembersAreRemoved`,
  `tests/reproductions/unconfirmed_deletion_frees_pool_name.py`.
