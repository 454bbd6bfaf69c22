# Two rebooted copies waited for absent voters

- **Found by:** the simulator (seed 1412 at c036f16).
- **How it showed:** both replicas of a shard and its voting standby ran, after reboots. A second standby and four of six voters were
  absent. One replica did not resume, so reads failed.
- **Cause:** the standby's vote was being handed over. A resumption needed peers that are a majority with each of the two standbys, or else
  the pool's voters, because the hand-over may have ended unseen. Here it cannot have: the other replica had never synchronized.
- **Fix:** a next replica tells a resuming peer if it has not synchronized under the config, and the config names its process. A majority
  of the present voters then suffices, as it does before the promotion of a move. This also applies to a promoted move.
- **Left:** a peer that has restarted since that config cannot tell, and one of 0.3.0 or 0.4.0 does not. A peer that has synchronized leaves
  the [proven case](rebooted-replicas-wait-in-move.md).
- **Rejected:** no hand-over while a replica is absent. The replica can also fail just after its start.
- **Cost:** one field of a response. Nothing on the I/O path.
- **Tests:** `RebootInHandOver.ReplicaResumesWithoutTheNextStandby`, and against an overreaching fix `ReplicaWaitsIfItsPeerHasSynchronized`.
