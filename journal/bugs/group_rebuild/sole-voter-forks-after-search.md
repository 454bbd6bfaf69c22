# A voter that knows no other server leads alone after 2 s

- **Found by:** the developers, who listed it as an assumption.
- **How it showed:** the first server of a cluster returned behind a partition, with a disk from before the others had
  joined. It led a second directory.
- **Cause:** its search found nobody to ask, and took 2 s without a call for proof that nobody exists.
- **Fix:** if shared memory shows that the disk is old, a search ends only once another server has answered.
- **Cost:** the only server of a cluster needs a reboot after its disk is restored from a copy. Its log says so.
- **Test:** `Founder.OfAClusterThatHasGrownDoesNotLeadWithADiskThatIsKnownToBeOld`.

## After a reboot, no protocol keeps both guarantees 2 and 4

A reboots with a disk on which every other known server is removed, and no message reaches it.

1. A is the only server, and its disk is intact. It must serve its pools, by guarantee 4.
2. The disk was copied. Servers joined, took over the pools and acknowledged writes. A was cut off and got the copy
   back. It must not serve.

A has the same disk, memory and options in both: a silent join address may be retired. Whatever finite time it waits in
the first history, the partition of the second can last longer. So the 2 s only make the second history rarer.

Resuming is a choice of guarantee 4. A shard settles the same conflict the other way, by waiting for `server confirm`.

## Now it waits

Durability comes first, so a rebooted voter that no other server answers now waits for `server confirm`, as a shard does. `--trust-host-record` and a
confirmed recovery end the wait too. The status names the command.

- **Cost:** after a reboot, the only server of a cluster has no manager and no directory until then. Its volumes with one copy are served.
- **Tests:** `Founder.OfAClusterThatHasGrownDoesNotLeadAfterARestoreOfItsHost`, `Founder.OfAClusterWithOneServerLeadsAfterARebootOnceItsDiskIsConfirmed`.
