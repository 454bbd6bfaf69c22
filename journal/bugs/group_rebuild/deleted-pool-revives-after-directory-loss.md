# A deleted pool is created again after a loss of the directory

- **Found by:** an independent tester.
- **How it showed:** a member missed the deletion, and `cluster init` replaced the directory. The member then created
  the pool's group anew.
- **Cause:** the tombstones were lost with the directory and the voters, and the other members had kept no record.
- **Fix:** if a member may have missed a deletion, the manager gives the others a durable tombstone. Creating or
  rebuilding a group asks every server anyway, and now restores the directory's tombstone if it finds one.
- **Cost and limits:** a new method, and one metadata write per member in such a deletion. A server keeps 1,024
  tombstones. If every server that saw the deletion is lost, nothing distinguishes the pool from one that lost those
  servers.
- **Tried and rejected:** released grants prove no deletion, because a move releases them too.
- **Tests:** `DirectoryLoss.DoesNotUndoAMissedDeletion`,
  `tests/reproductions/deleted_pool_revives_after_directory_loss.py`.
