# The status advises a removal that has been done

- **Found by:** an independent tester.
- **How it showed:** after the removal of every server of a pool, its status still said to restart or remove the voters.
- **Cause:** the status of a pool whose voters are silent had one fixed text.
- **Fix:** the client asks a server which of these voters are removed. If all are, the status says that a surviving member
  restores the pool, and that without one only `pool delete --force` remains.
- **Cost:** a new method, called once per listing that has such a pool. Earlier servers leave the former text.
- **Rejected:** adding the deletion to the fixed text would advise it while a restart restores the pool.
- **Tests:** `LostMajority.PoolThatLostEveryServerCanBeDeleted`, `tests/reproductions/removed_pool_advises_removal.py`.
