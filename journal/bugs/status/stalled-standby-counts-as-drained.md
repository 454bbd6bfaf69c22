# A stalled standby with writes counts as drained

- **Found by:** an independent tester, by reading the code.
- **How it showed:** in simulation, `server remove` removed a running standby that had the third copy of an acknowledged
  write.
- **Cause:** for a stalled disk, the guard looked only at the replicas of each shard.
- **Fix:** a standby or a move's destination counts until the manager reports that the shard has synchronized.
- **Failed attempts:** counting every standby would refuse for good where no other server can take its role. The config
  alone is no proof: with two servers out, the pool had no manager, and its last config was still converged.
- **Second fix:** the guard still passed until the manager noticed the stall. The server now reports for how long its disk has
  completed nothing, and the manager must confirm a synchronization that began within that time.
- **Cost:** without a manager, or beside an earlier version, such a server must be replaced or stopped before its removal.
- **Test:** `DiskCondition.StalledStandbyIsRemovedOnlyOnceTheReplicasHaveItsWrites`, `StalledStandby`.
