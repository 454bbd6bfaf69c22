# A wide pool with many grown volumes could not replace a voter

**Found by** an independent tester, with 256 shards and 1,024 volumes that had each grown four times.

**Cause.** For version 0.3.0, every snapshot was sent with lists of shards, 12 to 16 times the size of the stored bitmaps.
It exceeded the receiver's metadata map or, for a pool of 40 TB, the 32 MiB of a message.

**Fix.** A server says in each response that it accepts compact snapshots, and gets those. A group's free space also counts
the limit of a message, so a pool refuses to grow its state past 24 MiB. The command that ends a rebuild had the same lists
of all volumes; it now has only the volumes that differ.

**Cost.** A voter of 0.4.0 still gets the lists.

**Tests.** `MetadataSpace.NewVoterStoresACompactSnapshot`. `DISABLED_WidestPoolReplacesAVoter` has 4,000 shards and takes
minutes.
