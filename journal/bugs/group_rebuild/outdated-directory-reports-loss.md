# An outdated directory entry made a rebuild report a loss

- **Found by:** the simulator (seed 300041103 at 59372c7).
- **How it showed:** a pool went from two copies to four, and lost three racks a second later. It waited for
  `pool accept-loss`, although the survivor had every write.
- **Cause:** a [rebuild](rebuild-trusts-outdated-replica.md) takes a lower copy count in the directory for a change that
  the survivors have missed. This entry was older than their state.
- **Fix:** an entry carries the revision of the pool's state, and a rebuild ignores an earlier one.
- **Cost:** up to 11 bytes per entry. An entry from an earlier version counts as before.
- **Test:** `LostConfig.DirectoryThatHasMissedARaisedCopyCountCausesNoLoss`.
