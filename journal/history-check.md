# Checking recorded histories

## Problem

The simulator runs neither the Linux runtime nor a stock NBD client, and its authors know the protocol. A second check
had to use only what a tenant and an operator can see. All figures here are measured on real processes, on a 32-core host
whose load average was 40 to 150.

## Options

| Question | Options | Choice |
|---|---|---|
| Checker | Debian packages neither Porcupine nor Knossos. | The simulator's, after tests on 12 pairs of a good and a bad history, and on stale values planted in a real recording |
| Failed writes | Plain linearizability lets them take effect at any later time, which a file system cannot tolerate. | They must take effect before their error, or never. |
| Availability | A latency bound confuses host stalls with faults. | A fault lasts until probes of every shard have succeeded or returned an error. |
| Partitions | The scenario runner filters by port, so it cannot put a gateway on the minority side. | One network namespace per process |

## Can it fail?

Six of the simulator's planted bugs were enabled in a real binary, each for one or two runs of under a minute.

| Planted bug | Result |
|---|---|
| `acknowledge_on_majority`, `no_seal`, `no_restart_merge` | Found in the first run |
| `single_reply_read` | Missed by kills, pauses and one-way partitions. Found by a run with the new fault `cut_gateways_from_rack` and with random links cut. |
| `unconditional_renewal`, `no_restamp_on_read` | Missed in both runs, also with eight forced takeovers |

## Findings

**A failed write appeared 7 s after its connection closed,** and after a read had returned the older contents. Its only
holder had missed the takeover, and another rack then failed. This is the trade-off at the end of
[data-path.md](data-path.md), so it needs no rare timing: two consecutive rack partitions and a gateway crash suffice. The
check now allows it during overlapping faults only, and never after a later acknowledged write to the block.

**A healthy two-copy pool lost its reads to one rack failure,** 3 to 4 s after another rack had returned, because its
standby did not vote from that rack yet. That takes about 7 s. The pool now warns meanwhile, and the check waits for the
warning to end. In one run with a drain, a single server failure likewise made a two-copy pool unreadable: the
server had received a replica 0.2 s earlier, so the standby was probably being replaced. One of two copies is no majority,
so during a drain the check requires availability only from three copies on. A joint quorum of the old and the new
standby might close the gap; it was not tried.

**One server stayed silent for 120 s after SIGCONT,** once, with nothing in its log. Its pools repaired around it, and the
histories were linearizable. The check did not yet record exit codes, so it is unknown whether the process had exited.
The cause is unknown. It did not recur in 361 further pauses during changes of the copy count.

## Wrong expectations

| The check expected | Why that was wrong |
|---|---|
| A probe's connection stays open. | A takeover closes it if two gateways write one block. Probes now resend, but never after `EIO`. |
| A pool is degraded when five of seven racks are cut off. | The five stayed a healthy cluster, and the command line reached them. Each rack is now isolated by itself. |
| Writes continue on three racks when one server fails. | The other server of its rack was draining. The fault now drains a server in another rack. |

## Second review

A model that had written none of the changes read the hedge discard, the hand-over of a standby's vote, the recovery of
groups, capacity borrowing and the store's background work, and repeated the checks.

**The hedge discard could drop a counted copy** ([busy-repair.md](busy-repair.md)). Its comment said that a version up to
the watermark is committed, which is false for the writes of a deposed owner. A simulated test left an acknowledged write
in two of three racks for 5 of 13 arrival times of the late hedge. Neither the seeds nor the histories had shown it:
a client sees the missing copy only if two racks are destroyed before the next synchronization.

**`pool list` failed for as long as the directory had no leader,** in 2 of 6 default runs. The client rejected the answer
of a restarted voter, but asked no other. It now does.

**Two-copy pools are back in the default run, and must stay available during a drain.** With the joint config they passed
42 failures during a drain, and no run of 10 failed on their availability (load average 70 to 290, on 2 or 8 cores). A
fleet with such a pool can lose only one rack for good, so the fleet of 3 and 5 copies now repeats that fault with two.

Wrong guesses, refuted by reading alone: that zeroing ahead races with a write to the same chunk (`spawn` runs the task
before it returns), and that a standby with a replica's watermark hides a void version from a fence (the fence sends
the seals).

## Third review

A model that had written none of the changes read those of version 0.2.0, and repeated the checks.

**The workload missed most new paths.** Its 8 MiB volume was soon written completely, its data was always compressible, and
its disks were nearly empty. It now has bursts on one block, a frontier in unwritten space, incompressible data, and a
fleet with full and slow disks. The coverage counters of the running processes, sampled during one seed (4edaaee), show:

| Path | Count |
|---|---|
| Write completed by a later one | 28,251 |
| Range found unwritten | 32,601 |
| Read from the cache of hot blocks | 301,688 |
| Packed block written; recovered after a crash | 1,042; **0** |
| Digests equal; different | 223; 19 |
| Read shares shifted; inconclusive election | **0**; **0** |

So histories say nothing about the paths with a count of 0.

| Finding, by reading | Outcome |
|---|---|
| The simulator let any earlier write of a gateway stand in for an under-replicated one, if a read-modify-write had stored its value again. | Only concurrent writes count (bfc5354). |
| The simulator excused a missing tombstone over a failed write. | It inspects the members' disks, and catches a planted bug (bfc5354). |
| A deferred write of an abandoned connection could move behind the client's later write on a new connection. | Writes are deferred within one connection only (d7cdc8b). |
| Any local user could choose both names of an abstract Unix socket, so the channel binding of `--unix-links` did not expose a relay. | Both ends refuse another user (33480fa). |
| A gateway samples its median round trip only from managers. With one pool, one slow manager lengthens the waits of its fences and delays its reports of blocking members. | Open; not reproduced. It would cost latency only. |

**A failed write appeared late,** in 1 of the 8 histories of seed 202, during `fail_rack_after_hiding_writes` on three
racks. The read had waited 4 s for the previous contents, so this is the documented limit.

**Mixed versions** (0fa4558, seed 203): a wrapper started each gateway and command as 0.1.0 or 0.2.0 at random, and upgraded a
server for good with a probability of 22% at each start. All 1,260,861 requests under 84 faults were linearizable. Ten
writes returned `EIO` while a pool of three copies had two racks for 31 s. The fault lasted that long because the probes
took up to 17 s, at a load average of 95 to 114.

## Fourth review

A model that had written none of the changes read those of version 0.3.0, and repeated the checks.

**No test of real processes reached the gateway's I/O threads.** They start above 256 MiB/s, and the recorders send a few
MiB/s. A faster recorder would make histories too large to check, so the test switch `random_offload` decides at random
every 20 ms instead. ThreadSanitizer covered `base`, `runtime`, `rpc`, `client` and `nbd` of the gateways.

| Run | Commit | Result |
|---|---|---|
| `test_io_threads.py`, plain and encrypted, under ThreadSanitizer | 28bf97d | No report |
| The plain one, with `borrow_buffer` changed to share reference counts | 28bf97d | Over 60 reports; fails within 7 s |
| Histories with the switch under ThreadSanitizer: seed 402, 24 faults | 28bf97d | 316,355 requests without a violation. All 71 reports name coverage counters, which a release lacks. |
| fio with verification and the real policy: 64 KiB to 4 MiB, 17 GiB, 14 kills and pauses | ea2632e | No error; each of four threads worked for 4 to 8 s |

| Finding, by reading | Outcome |
|---|---|
| A real device failed with `kDataLoss`, the simulated one with `kInternal`. So only simulated stores waited a minute before they treated an outage as corruption. | Both use `kInternal` (a2413a0). |
| The simulator accepted data loss on an intact disk from the first failed read on. | It still does; a unit test checks the minute (83ca670). |
| A former replica's outdated config stops a recreated group from searching for a shard. | Not reproduced; a known limit |
| While repair is paced for lack of CPU time, requests above their budget wait behind it on an idle device. | Open; not measured |

**Two runs failed because of how they were started.**

- Seed 401 (8822c23) ran at a low priority on four cores with over 40 runnable threads. The guest's kernel did not boot
  within 120 s. The histories were linearizable: 561,354 requests, of which 23 writes returned `EIO` after 25 s with fewer
  racks than copies.
- In one history of seed 402, a paused server died of SIGHUP when the shell that had started the run exited. A paused `sleep`
  does the same. That history passed in the foreground. This may also explain the silent server under [Findings](#findings).

## Host records and the explicit recovery

An independent check recorded 174 histories with 509 faults and 9 million operations, on seven builds up to 150a2c0, and found no broken promise. As a
control, it restored a host record under `--trust-host-record`, and the checker reported the violation. Its schedules are in `tests/history/test_host_histories.py`.
They missed [two ways to lose a write](bugs/group_rebuild/recovery-misses-stopped-holder.md) that a review of the code found.

## The cell store, TLS records and vhost-user

A model that had written none of the product repeated the checks for 0.5.0. It first looked for what they could not see.

| Gap | Change |
|---|---|
| A power loss was a SIGKILL, so each write that the kernel had received completed. | A FUSE file stores random sectors of the writes in flight, and never completes them. |
| Replication hides the errors of a store, and the recorded volumes were a small part of each disk. | Pools with one copy take whole disks, and their whole volume is recorded. A log line about corruption fails the run. |
| Every read during a `cluster recover` was dropped. | Only the blocks that an unacknowledged write overlaps are dropped. |
| Nothing was recorded over TLS or vhost-user, below 512 bytes, or across an upgrade, and the harness sold at a write cost of 1. | `tests/history/test_store_histories.py`. The sectors of one volume have unequal lengths, so the same checker covers unaligned requests. A hole in the block status counts as a read of zeros. |
| The mixed workload merged 15 writes in six runs. | Bursts of sector writes merged 20,299 in three. |
| The defragmenter waits for 30 s after a start, and no server of the crash schedules ran that long. | One fault fragments the disks and waits. On busy processors it still gathered only 3 cells and evacuated 21 zones in two runs. |

As a control, the FUSE file acknowledged the last 100 ms of writes without storing them. The checker reported a lost write in the first run.

| Failure | Cause |
|---|---|
| A recorder did not end, three times. | The harness. The host of its gateway had lost power, and its TCP socket had no keepalive; the second time, during the handshake. The third time, the first probe probably met another power loss, and the next was due after 75 s. |
| A sold-out disk of 148 MiB was rebuilt at 0.55 to 0.9 MiB/s, so `sold_out` timed out in 6 of 7 runs: with 0.4.1, with the old and the new store, and at a raised priority. `sold_out_small` passes. | Not confirmed; no run had idle processors, and the load exceeds the pool's IOPS. By reading: repair backs off while pings queue for more than 0.5 ms, also if the pool's target is 60 s. |
| `recovery3` and `recovery6` rejected the plan of `cluster recover`. No write was lost. | If a majority of the copies is lost, the plan now warns of a loss "if it was moved, or its copies were lowered". The survivors [cannot know that](../docs/internals/proofs.md#the-lost-servers-may-have-moved-the-shard), so the check now rejects only the unconditional warning. |

## Snapshots, log devices and exclusive volumes

A model that had written none of the product extended the checks. The load average was 60 to 140.

| Question | Options | Choice |
|---|---|---|
| Does a snapshot have one instant? | One writer that waits for each write gives an exact prefix, but no takeovers and no concurrent writes. | The snapshot is a read in the ordinary history, which starts with the latest write that any of its volumes contains. |
| Which reads of a snapshot must succeed? | Excusing the errors of deleted snapshots and bases needs a rule for each. | Deletions wait for a probe, so each of its errors is a failure. Other reads overlap deletions, and must be right if they succeed. |
| Does `volume release` fence? | Acknowledgments alone miss a write that takes effect late. | The released gateway's writes in flight end at the release, and its later ones are dropped, so reading one is a violation. |

As a control, `cut_shard_by_shard`, `merge_overwrites_entry` and `preserve_zeros_as_hole` were enabled in a real binary. Each failed its first run of 20 s:
as a history that is not linearizable, as a changed snapshot, and as an unreadable one.

| Failure | Cause |
|---|---|
| Seeds 7106 and 7108 of `test_history_with_snapshots` (parts 3 and 1) do not recover within 120 s. [Fixed](bugs/placement/late-rack-gets-no-standby.md). | The gateways lost one of three racks, and a pool with two copies moved off it as late. It then avoids that rack for 10 minutes, also for its standbys, so it warns that one more failure could block its reads. The fault lasted 98 s, because the probes read every snapshot. With one of two replicas cut off, the first read of a snapshot on a connection takes 2.2 s, and that of its volume 23 ms. |
| `remove_all_but_one_copy` on four racks waited for the removal of two disks that earlier faults had erased. | A [known limit](../docs/guarantees.md#known-limits). The recovery succeeded after `server remove` with their IDs. |
| The same fault on six racks with five copies expected an unavailable pool after its recovery. | The check, which assumes that the survivors are a majority. Snapshots now meet recoveries in the schedules of `test_host_histories.py`, which require reads and a pool that is not healthy. |
| Seed 7111 of `test_history` on seven racks reported an overcommit of the server that `lower_declared_iops` had restarted. | Probably the check, whose message has no values: the fault lowers the monitor's limit before the restart. In 2,305 polls during 24 such restarts, 43 still advertised the former IOPS, and none had granted more than it advertised. The monitor now accepts the former IOPS until 2 s after the first listing with the new ones, the fault requires such a listing, and the message has the values. |
| With no snapshot space left and two gateways that write, 14 of 18 writes that timed out returned `EIO`, not `ENOSPC`. [Fixed](bugs/space_accounting/snapshot-shortage-returns-eio.md) in 0.6.0. | They ended while their gateway renewed its fence. Most also overlapped a fault. |

Twice in several hundred commands, `snapshot create` failed because gateways kept taking the volume from each other.

## Clones, rollback, retention and encryption

A model that had written none of the product extended the checks (`tests/history/test_volume_histories.py`). The load average was 130 to 270.

| Question | Options | Choice |
|---|---|---|
| What must a clone or a rollback contain? | A model of the volume needs one writer, and cannot follow failed writes. | Each is a write of the snapshot's contents in the ordinary history, and the snapshot is a read in that of its volume. |
| Is a rollback atomic? | The checker judges each block alone. | Its write ends with the first read that has seen a restored block. |
| Does a clone hold its source? | A model of the holds repeats the product's rules. | The test deletes sources and their pools whenever the cluster accepts that, and then reads the clones. |
| Is only a deleted volume's key destroyed? | A read misses it, because gateways cache keys. | The key program records each destruction that no deletion preceded. |
| Do faults meet a rollback? | At random, rarely: a manager starts none in its first 30 s, so repeated failovers delayed one for over 60 s. | One fault waits for the log line of the start. |

As a control, planted bugs were enabled in a real binary, for 60 to 150 s per run.

| Planted bug | Result |
|---|---|
| `clone.flatten_without_check`, `clone.preserve_hole_as_zeros`, `rollback.skip_trimmed_blocks` | Found in the first run |
| `clone.release_source_of_snapshot` | Missed at first. Found once each flattening was followed by the deletion of its source. |
| `rollback.admit_tenants` | Missed in all three runs, probably because few blocks differ, so that no two reads fall into one copy. Only the simulator checks that. |

**A guest from before a rollback is served again if its gateway was down meanwhile.** A directed test found it, not a history: the writes are linearizable, but come from
outdated caches. Only the gateway's memory knows that the client was served earlier. The in-flight region of vhost-user now keeps that, as it keeps the volume's ID, and the old guest's requests then wait. An NBD client that reconnects
sends the same bytes as a new one.

| Other failure | Cause |
|---|---|
| The key of a deleted volume remained. | The check. The deletion had a warning, and a recovery undid it, so the key was rightly kept. Such a volume must now have its key and its data. |
| No server answered `server remove`. | The schedule, which isolated one server of each host, and with it every host. |
| `volume detach` failed after a reboot. | The harness, which entered the namespace of the earlier boot. |
