# Damage to the last commit passes for a torn write

- **Found by:** the developers, who listed it as a limit.
- **How it showed:** the only server of a pool lost power right after a write, and that block was corrupted. A read returned
  the previous contents instead of an error. With more copies, the server recovers the write from its peers.
- **Cause:** with one device write per acknowledgment, a write that was torn before it and one that was damaged after it leave
  the same bytes. The commit is confirmed up to 250 ms later.
- **Fix:** a change that no other server stores is acknowledged only after a tail slot has confirmed its commit. An inline
  tail would not do, because it has one copy and can be the damaged block. This covers the writes of a shard with one replica,
  the end of a move to fewer copies, and the log of a group with one voter.
- **Failed attempt:** confirming every metadata commit too. It doubled the latency of a Raft commit behind a block write, in
  groups that recover from their peers anyway. The first version also let later changes finish before a waiting one.
- **Cost:** a second, sequential device write per commit in a pool with one copy. No format change.
- **Left:** with more copies such a disk counts as old, so `server confirm` is untrue for a disk with this damage
  (`KnownIssue.ConfirmationAcceptsADamagedLastCommit`). The reachable servers cannot tell it from a write that the power loss tore,
  for which the command must end the wait. Only the second device write in every pool would tell them apart.
- **Tests:** `StoreCorruptionTest.DamageRightAfterAnAcknowledgmentRollsBackNoOnlyCopyAndNoMetadata`,
  `LostBlock.DamageToTheLastWriteBeforeAPowerLossIsNoRollback`, `tests/reproductions/damaged_last_commit_rolls_back.py`.
