# An overwrite gave up a snapshot block that was only unreadable for a while

- **Found by:** a search for the same mistake as in
  [read-errors-end-all-snapshots.md](read-errors-end-all-snapshots.md). A model-run tester then showed the case after a
  move.
- **How it showed:** a block that failed a read on every replica, and was then overwritten or merged, stayed lost to
  its snapshot after the fault, and the pool was healthy.
- **Cause:** members refuse a link to a suspect block, and the owner then wrote an unreadable entry. After a move,
  the replicas have only a marker, and the salvage source never had the address of the entry.
- **Fix:** the owner links a corrupt block as it is, and reads the entry so that the members report it. While a
  salvage source cannot read its copy, the owner waits as for an absent one. The deletion of all snapshots ends either
  wait.
- **Cost and limits:** the pool is degraded meanwhile. After a move, a lasting fault stops the writes of that volume
  to that shard until the operator acts. A marker that names its original address would avoid that, but changes a
  stored format. Servers of 0.5.0 ignore the flag of such a link, and the entry is then unreadable as before.
- **Tests:** `UnreadableBlock.*`.
