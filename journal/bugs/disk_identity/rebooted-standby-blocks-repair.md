# Two of four replicas were not repaired after a reboot

- **Found by:** the simulator (seed 300046912 at 59372c7).
- **How it showed:** after a power loss, two of a shard's four replicas were gone. The other two had recovered, but reads and
  the repair waited for `server confirm`.
- **Cause:** the repair needed the vote of the standby. A rebooted replica regains its vote by merging a recovery quorum, but a
  standby never merges.
- **Fix:** a synchronization counts the standby's vote if its sources are a recovery quorum. With two copies they are none,
  because the standby and the absent replica were a write quorum.
- **Cost:** none. A value that was read only from the absent replicas and a standby with an old disk is lost, as with a replica.
- **Tests:** `ShardRecovery.TwoOfFourReplicasAreRepairedWithTheVoteOfARebootedStandby`, and against an overreaching fix
  `ShardRecovery.OneOfTwoReplicasIsNotRepairedWithTheVoteOfARebootedStandby`.
