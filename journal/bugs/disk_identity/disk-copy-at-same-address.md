# The original of a resumed disk copy rolled back acknowledged writes

- **Found by:** an independent tester.
- **How it showed:** a copy of A's disk started at A's address on another host with the same name and machine identifier. It
  resumed without a manager and acknowledged writes. The original then served without them, and a repair made that permanent.
- **Cause:** the memory of the first host was taken as proof that no other process had acted as A. The peers knew of the
  resumption, but had recorded only its epoch.
- **Fix:** a member that resumes first has a majority record its grant and epoch. Fences and
  synchronizations carry these records. A disk that hears of a resumption of its own member for the first time counts as
  rebooted, and a manager marks it as old. This needs no host identity and no `/dev/shm`. Raft's session numbers already do the
  same for voters.
- **Rejected:** asking the peers after each restart misses an original that was only paused. Distrusting every member that has
  missed a generation would block reads after another member's reboot.
- **Cost:** one round trip and two metadata commits per resumption, and one more round trip after a confirmation.
  About 60 bytes of metadata per grant, optional fields, and a flag in the request header.
  Programs of 0.4.0 and earlier neither keep nor pass on the records, and a member whose metadata map is entirely full keeps
  them only in memory. After a restart, it then counts as old and catches up.
- **Tests:** `ResumedCopy.*`, `tests/reproductions/disk_copy_at_same_address.py`.

## What no protocol can prevent

The original and the members that have heard nothing of the copy may be a majority. A shard has the replicas A, B and C, and a
block with the value 1. Two hosts and their devices look alike to a process, as after a snapshot of a virtual machine.

| History | Events |
|---|---|
| 1 | C stops. A's host reboots. A client writes the value 2. |
| 2 | C stops, and then all others. A's process and C start again. A client reads. |
| 3 | C stops. A stops, and a copy of its disk starts on the second host. A client writes the value 2. All stop. A's process starts on the first host, and so does C. A client reads. |

Until the write, no running process can tell 3 from 1, where I/O must continue through the loss of a rack and a reboot. So
the write is acknowledged. At the read, A and C cannot tell 3 from 2, where guarantee 4 requires the value 1. So they return it
in 3 too.

The same holds for a voter, or a server without `/dev/shm`, with a `server confirm` in 1 and 3: that command must end the wait
in 1.

The proof does not cover hosts whose storage differs, which are [told apart](disk-copy-behind-partition.md).

An independent review accepted the proof, given that history 1 must acknowledge the write, which guarantee 4 alone does not require.
`identical_disk_copy_behind_partition.py` is history 3, and is expected to fail. The proof does not excuse
[a copy of which the running members hear nothing](../mixed_versions/old-gateway-writes-to-unannounced-copy.md).
