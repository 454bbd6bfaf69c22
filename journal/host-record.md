# The host record

## Problem

A server recognized an old disk only by shared memory, so a reboot erased what it knew. That had three costs in 0.4.1.

- **Wrong reads.** Four of 60,000 seeds (720007594, 720008643, 720037092 and 720059004) were one case. A write was decided on a
  bare majority while fewer racks than copies were reachable. One holder rebooted with an old disk, and recovered without the other.
  The value then disappeared, or in 720008643 appeared late.
- **Waits.** With two copies, a power loss of the site needed `server confirm` in 7 of 7 trials if one server or rack stayed down.
- **Guessed identity.** To tell a reboot from a clone, a server compared its address, its host, and a checksum of the device's serial number
  and the directory's birth time. That checksum caused three bugs of its own, and every reboot at a new address waited.

## Options

All figures in this section are simulated, with prototypes on top of 0.4.1.

| Option | Result |
|---|---|
| Make a read durable when enough racks are reachable | Fixes none of the four seeds. Too few racks were reachable, and the settlement already tries. |
| A lazy commit mark | It exists, as the watermark. The acknowledgment precedes it, so it cannot help. |
| A rebooted replica merges a set that intersects every majority | Fixes all four without a record. But 200 of 600 `absent_racks` seeds then break guarantee 4: one dead rack and one reboot block reads. |
| A record on the host, synced once a second, that only detects | Three of the four pass, and 14,000 other seeds show no new failure. 720008643 passes only without the lag. |
| The same, and a match makes the disk intact | See the next table. |

With a checker that excuses no reboot and never confirms a disk, these seeds failed:

| Build | `absent_racks`, 600 | Default | `failed_writes`, 3,000 |
|---|---|---|---|
| 0.4.1 | 144 | 13 of 1,000 | not run |
| A trusted record without lag | 1 | 4 of 10,000 | 1 |

None of the six broke safety. Five were reads that failed because the manager had vanished before the record was trusted, and a variant that trusted it
at once passed them. But trust is wrong when a whole host is restored with its record: with such restores, 3 of 2,400 seeds broke safety, and 22 of
600 when the delay was cut from 10 s to 100 ms.

## Decision

The record only detects by default. `--trust-host-record` is for hosts that are never restored from an image, and keeps the delay of 10 s.
[consensus.md](../docs/internals/consensus.md#the-host-record) has the rules. These choices were not obvious:

- **The gateway asks for the sync.** A member cannot know that a write will miss its write quorum, and the gateway knows only after the replies.
  So it asks the holders in a second round, and proceeds at a write quorum or at a majority of synced records, whichever comes first. A flag that is
  predicted from the fence would miss a member that fails after it. Syncing for every seal would put the system disk into each takeover beside a dead server.
- **The verdict "old" is stored, and erased after the catch-up.** The first commit makes an old disk match its record. A prototype that never erased the verdict had 12
  new failures in 3,000 seeds.
- **The record has a random identifier, which configs name.** We first wanted no field in `ServerRef`: the disk would list the incarnations
  that ran on other hosts. But an original that returns after its copy was admitted has never moved, and would pass for a reboot.
- **One function decides that an unverified member has become intact,** on the manager and on the member itself. That ends the five failed reads, and lets
  `server confirm` work after the manager has vanished too.
- **The file is written on a thread, not through the data device's code.** That code blocks the event loop where io_uring is unavailable, shares its polling
  state between devices, and waits at the exit for a stalled write.
- **A restart in a new rack needs no resumption.** Its shared memory has the fences, and it already refuses to count as a copy. Deleting that
  condition ended its wait for a peer.

## What each rule gains

The default faults found a wrong read once in 12,000 seeds, which is too rare to test a fix. The focus `old_disks` aims at the case.
Simulated, 600 seeds and about 850 rollbacks per row:

| Build | Failing seeds |
|---|---|
| All rules | 0 |
| The record is ignored | 55 |
| No periodic write | 0 |
| No sync for a seal | 2 |
| No sync for a rewrite or pending write | 0 |

A rewrite is followed by a seal, whose sync usually covers it. Only a pending write that a read returns depends on the last rule,
and a directed test shows that. The periodic write matters where no sync is requested: for acknowledged writes
under `server confirm`, trust or one copy, which directed tests cover too.

On real processes, with eight servers in four racks, two copies and a busy machine, all hosts lost power. Four trials per row:

| Stays down | Default | `--trust-host-record`: all data read | Pool healthy |
|---|---|---|---|
| One server | Reads fail until `server confirm` | 12.0 to 12.7 s | 22.6 to 23.6 s |
| One rack | The same | 12.4 to 12.9 s | 25.3 to 26.9 s |

## Costs

- One synced write of 4 KiB per second on the system disk for each busy server, none for an idle one, and up to two at a start. We did not measure
  an effect on requests on real processes. In simulation, a stalled system disk delays no write. The effect was large, and the records are now
  [synced in groups](host-record-group-sync.md).
- A replica with an old disk now waits for an absent replica after a reboot too, because that one may have the only copy of a value that was read.
  0.4.1 served there, and could be wrong.
- A clone of a whole host, with its name and record, is now admitted at a new address, where 0.4.1 suspended it. That is the price of serving after a
  reboot at a new address: [the two look alike](bugs/disk_identity/voteless-standby-blocks-new-address.md). 0.6.0
  [reverses that](bugs/disk_identity/host-clone-admitted-at-another-address.md).

## What a restored host still does

With whole hosts restored in the aimed fault, 4 of the first 300 seeds failed the checker. We expected the value that disappears, and had missed two
other effects of the same assumption: the write may be acknowledged after the rollback, or may take effect late, as a proof in
[failed-writes.md](../docs/internals/proofs.md#a-seal-that-is-rolled-back) already said. The checker now allows both, only for such a restore.

Then 3 of 1,200 seeds remained (`--focus restored_hosts`), and no proof covers them. A watermark has passed the rewrite on the bare majority, so
it counts as settled after one holder has lost it. Reads return it whenever they ask the other holder, and the previous contents otherwise. That lasts until the
block is overwritten, or the replicas synchronize with that holder present. A convergence does not ensure this, because each replica merges only a majority.

[incomplete-blocks.md](incomplete-blocks.md) has the fix.
