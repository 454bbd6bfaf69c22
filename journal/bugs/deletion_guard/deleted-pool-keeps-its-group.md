# The group of a deleted pool never ended

- **Found by:** seed 910089807 of `damaged_blocks`, as a leaked group.
- **Cause:** a group outlives its pool's deletion by a second. The manager failed in that second, and a replica's disk was lost. The
  next manager confirmed the deletion again, and waited for that disk. The name was already free, so no command showed the pool.
- **Fix:** the confirmation only protects the name, and is skipped once the directory reports the pool as deleted.
- **Test:** `OrphanedGroup.EndsIfItsManagerAndAReplicaFailJustAfterTheDeletion`.
