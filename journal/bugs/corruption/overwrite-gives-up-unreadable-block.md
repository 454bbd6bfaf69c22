# An overwrite gave up a snapshot block that was only unreadable for a while

- **Found by:** a search for the same mistake as in
  [read-errors-end-all-snapshots.md](read-errors-end-all-snapshots.md).
- **How it showed:** a block that failed a read on every replica, and was then overwritten, stayed lost to its snapshot
  after the fault, and the pool was healthy.
- **Cause:** members refuse a link to a suspect block, and the owner then wrote an unreadable entry.
- **Fix:** once no server is absent, the owner links the block as it is, and reads the entry so that the members report
  it.
- **Cost and limits:** the pool is degraded until the fault ends or the snapshot is deleted. Servers of 0.5.0 ignore
  the flag, and the entry is then unreadable as before.
- **Tests:** `SnapshotLoss.KeepsABlockThatIsOverwrittenWhileItIsUnreadable`.
