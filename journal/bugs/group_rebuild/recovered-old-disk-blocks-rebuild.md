# A server that once had an old disk could not rebuild a group

- **Found by:** the simulator (seeds 300001985, 300021190, 300041832 and 300047740 at 59372c7).
- **How it showed:** a server started with an old disk and caught up. Later all other voters were destroyed and removed. The
  group had no leader until that host rebooted.
- **Cause:** the [rule against forks](sole-voter-forks-after-search.md) used the host's verdict on the disk, which lasts
  until a reboot.
- **Fix:** the rule applies only until the replica of the group has recovered.
- **Cost:** none.
- **Test:** `Rebuild.SucceedsOnAServerThatHasCaughtUpWithAnOldDisk`.
