# Damage to the last commit passes for a torn write

- **Found by:** the developers, who listed it as a limit.
- **How it showed:** the only server of a pool lost power right after a write, and that block was corrupted. A read returned
  the previous contents instead of an error. With more copies, the server recovers the write from its peers.
- **Cause:** with one device write per acknowledgment, a write that was torn before it and one that was damaged after it leave
  the same bytes. The commit is confirmed up to 250 ms later.
- **Fix:** a change that no other server stores is acknowledged only after a tail slot has confirmed its commit. An inline
  tail would not do, because it has one copy and can be the damaged block. This covers the writes of a shard with one replica,
  the end of a move to fewer copies, and the log of a group with one voter.
- **Failed attempt:** confirming every metadata commit too. It doubled the latency of a Raft commit behind a block write, in
  groups that recover from their peers anyway. The first version also let later changes finish before a waiting one.
- **Cost:** a second, sequential device write per commit in a pool with one copy. No format change.
- **Left:** with more copies such a disk counts as old, so `server confirm` is untrue for a disk with this damage
  (assumption A2, `DamagedLastCommit.PassesForATornWriteWithinTheLastSecond`). The reachable servers cannot tell it from a write that the power loss tore,
  for which the command must end the wait. Only the second device write in every pool would tell them apart.
- **Reverted attempt** for that case (c460373c): every block write waits for its confirmation. The rollback ended, but pools missed
  admitted targets without any fault. On real processes with three copies and emulated disks of 1,000 IOPS, on a busy host:

  | Target | Runs | Median before, after | p99 before, after |
  |---|---|---|---|
  | 800 IOPS, 20 ms | 3 | 4.1 to 4.9 ms, 9.5 to 9.8 ms | 7.8 to 10.7 ms, 14.1 to 30.1 ms |
  | 500 IOPS, 10 ms | 3 | 1.8 to 2.0 ms, 4.7 to 5.2 ms | 2.9 to 6.5 ms, 6.8 to 9.0 ms |
  | 500 IOPS, 7 ms | 1 | 1.4 ms, 4.7 ms | 3.9 ms, 12.8 ms |
  | 500 IOPS, 5 ms | 1 | 1.2 ms, 4.0 ms | 4.5 ms, 7.4 ms |

  Three other simulated tests failed too; we did not analyze them. The loss needs a power loss, damage to that very commit, the absence of every
  other holder and the command, so we judged the new bug worse.
- **Second attempt** (a262c79b), narrower: a second round only for a write that some majority would know from one holder alone. That is no
  write of three healthy copies, but each one that a standby completes, and every write with two copies. The gateway then waits until
  the holders have synced their host records, which needs no new frame. The rollback ended, and no simulated cluster test failed
  through it. Median and p99 of single writes in ms, on real processes with emulated disks of 1 ms, on a busy host, three runs:

  | Pool | Before | After |
  |---|---|---|
  | Three copies | 2.1 to 2.3; 7.6 to 9.7 | 1.8 to 2.3; 6.7 to 8.0 |
  | Three copies, one replica killed | 2.0 to 2.3; 5.5 to 7.5 | 7.6 to 7.7; 18.8 to 20.4 |
  | Two copies | 1.8 to 2.3; 6.3 to 7.7 | 7.8; 12.5 to 19.9 |

  It is reverted. Every pool with two copies, and every pool during a failure, would miss a target near its disks' latency, and would
  depend on the system disks, which no shaper controls. A holder that fails between the rounds also stalls the write. A complete fix
  needs this round on the data disk, a hedge for it, and its cost in the admission of targets.
- **Third attempt,** without any cost for writes: the recovery keeps a write whose record is intact and whose data is not, as a corrupt block.
  The switch `store.accept_torn_data` does that. The read in the test then waits instead of rolling back. But `server confirm` no longer ends
  that wait, and damage to the record still rolls back. In simulation, 5 of 800 default seeds and 1 of 400 of `absent_racks` then had a corrupt
  block on an intact disk after an ordinary crash, against none before. It is not kept.
- **Why no fix is free:** before the acknowledgment, either a second round of device writes follows the first, or one round writes everything.
  In the second case, a power loss may keep all blocks but any one, and the server must then serve. Those are the bytes of an acknowledged
  commit with that block damaged. So the other blocks must contain the write, which takes a further block in each commit. That is half as
  much again for a write of 4 KiB and its record (calculated), on disks whose IOPS are sold. We did not build it.
- **Rejected:** refusing the command after a recovery that found torn data. Ordinary power losses leave such data, and damage to the
  commit's tail leaves no trace at all.
- **Tests:** `StoreCorruptionTest.DamageRightAfterAnAcknowledgmentRollsBackNoOnlyCopyAndNoMetadata`,
  `LostBlock.DamageToTheLastWriteBeforeAPowerLossIsNoRollback`, and `test_disk_assumptions.py` for what is left.
