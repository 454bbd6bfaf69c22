# A rebuilt directory forgot a deletion

- **Found by:** the developers, as a limit of [an earlier fix](deleted-pool-returns.md).
- **How it showed:** a voter missed a deletion and 8,300 later ones. After a rebuild of the directory, the pool was listed again.
- **Cause:** a rebuilt directory could not tell a deleted pool from one whose registration it had lost.
- **Fix:** a registration returns the leader's applied index, which the pool stores. Each command of the directory carries that
  index too. A directory that has applied a command with at least the pool's index has applied the registration, so the pool's
  absence proves its deletion. Each rebuild draws a random identifier, and indices are compared only under the same one.
- **Rejected:** the rebuild count as that identifier, because two survivors can reach the same count. The index of the last
  surviving entry, because that entry may never have been committed. Both could delete a live pool.
- **Cost:** optional fields, and one commit per pool after an upgrade or a rebuild of the directory.
- **Not covered:** a server that has been absent since it ran 0.4.0 has no index. A directory that is created anew knows no earlier
  one, and relies on the servers' own records of deleted pools. Once those are displaced too, no disk has a trace of the deletion.
- **Tests:** `DirectoryRebuild.DoesNotUndoAMissedDeletionWithoutATombstone`,
  `MissedDeletion.IsNotAssumedForARegistrationThatARebuildHasLost`, `tests/reproductions/rebuilt_directory_forgets_deletion.py`.
