# A new pool takes the name of an existing one after a loss of the directory

- **Found by:** the developers; the manual said to create no pool for 10 s.
- **How it showed:** after `cluster init`, `pool create db` succeeded although `db` existed. New attachments found the
  empty pool, and the other could never register. Without a manager that window never closed.
- **Cause:** a directory that was created anew, or rebuilt by a minority, took a missing entry for a free name.
- **Fix:** its leader asks every server for the names of its pools. No pool is created before each has answered or is
  removed, and none with such a name. Once all of them have registered, the directory commits that, so that a later
  leader waits for nobody.
- **Cost:** after such a loss, and once after the upgrade of a cluster that had one, `pool create` waits for silent
  servers and names them. A new command in the directory's log, which earlier versions ignore.
- **What remains:** `pool list` omits a pool until it has registered.
- **Tried and rejected:** registering what the servers report would revive a pool whose deletion one member has missed.
  Asking at each creation would need every server for ever.
- **Tests:** `LostDirectory.KeepsTheName*`.
