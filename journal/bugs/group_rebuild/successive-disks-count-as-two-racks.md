# Two lost disks of one server counted as two racks

- **Found by:** the simulator, in 8 of 8,000 `declarations` seeds together with the cases below (such as 420000058 at 76353f5).
- **How it showed:** a server lost its disk twice, in different racks, and the other replicas rebooted. The shard waited for
  `server confirm`.
- **Cause:** both lost disks and one rebooted server passed for a possible write quorum. But a write reaches both only if the server
  returns from the second disk to the first. An old disk on the rebooted server would be a second fault.
- **Fix:** beside a possibly old disk, members with the same name, host and address count once.
- **Cost:** none.
- **Test:** `WriteHistory.SuccessiveDisksOfAServerAreOneCopyBesideAnOldDisk`.

## Seeds that still wait

In 420000251, a pool has two copies, and the lost disks are a replica and a standby in two racks. In history 1 no write reached
both. In history 2, the server was restarted with the first disk during a write, so both stored it, and it was acknowledged.
The other servers cannot tell these apart, so the shard must wait for the operator. Two disks are lost at once there, which is
outside the fault model, but the checker counts them as one.

With the fix, 2 of 8,000 seeds fail. There a server changed its rack, became a standby before the config showed the new rack for its
replica, and then lost its disk. Its two entries count as two racks, and `server confirm` ends the wait. Counting them once was
rejected, because a gateway would count both if the server changed its rack back during a write.
