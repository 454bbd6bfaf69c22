# A disk copy on other storage passed for a reboot

- **Found by:** an independent review of [the proof for identical devices](disk-copy-at-same-address.md#what-no-protocol-can-prevent).
- **How it showed:** with C stopped, a copy of A's disk started on a host with A's address, name and machine identifier, and
  acknowledged writes. The original and C later returned the previous contents.
- **Cause:** only the address and the host were compared, although the storage differed.
- **Fix:** a server derives a `disk_copy_id` from its storage identity (since replaced by the [host record](../../host-record.md)), and configs
  record it. Another value counts as a new address: the member does not resume, and the manager suspends it until the original can be in no
  majority. A copy on the same host inherits the value through the shared memory and stores it, so that neither that move nor the next
  reboot waits. `server confirm` asserts that the disk is no copy, and so ends the wait.
- **Rejected:** device numbers and XFS's `f_fsid` change in a reboot. The DMI UUID needs root. The inode or birth time of the data
  file would make a restore into the same directory wait, although the host is the same. Adding the storage to `host_id` would
  make an empty replacement disk look like another host.
- **Not covered:** a copy whose storage reports an identity that the server has had on its first host, or none. The proof applies to
  the first: that host may have rebooted with this storage.
- **Cost:** 5 bytes per reference to a server and per heartbeat, and 10 in the disk's history. A server whose data is copied to another
  device or directory during a reboot waits for a manager and for its shards' other replicas.
- **Tests:** `ThreeCopies.CopyOnOtherStorageOfAnIdenticalHostWaitsForTheOtherReplicas`,
  `TwoCopies.CopyOnOtherStorageOfAnIdenticalHostDoesNotResume`, `ThreeCopies.RebootAfterAMoveWithinTheHostIsNoCopy`, `StorageIdentity`, and
  `tests/reproductions/disk_copy_behind_partition.py`. Hardware identifiers were tested only with a mock of sysfs.
- **Changed tests:** that script required the copy's writes to succeed, which is the bug. It now checks each acknowledged write, the reason
  of a refusal, and the recovery. The scripts that need a copy to resume now run it in the original's directory.

An independent review accepted the changed scripts. The former script now stops at the refused writes, and still reads old data with an
identical storage identity, which is the proven case. The new one fails without the fix, and now also reads every block after the recovery.
Storage that differs but reports no identity is outside the proof only if something else tells the hosts apart.
