# A continuous campaign of new seeds

## Problem

At most 20,000 seeds had run on any build, and about 1 in 4,000 failed. The goals are 200,000 default seeds, 5,000 of each focus and 50,000 of
`snapshots`, which is about 35 CPU-hours at 0.3 to 0.6 s a seed.

## Design

`tools/run_campaign.py` runs ranges of 50 seeds, and picks the focus that is furthest behind its share. A new build takes over without a restart,
and no seed runs twice. The counts are kept by commit, because a seed says little about another build.

| Option | Verdict |
|---|---|
| The optimized build | Not used. It gains [9%](simulation.md) for two further full builds, and the simulator changed every 15 minutes. |
| Idle priority on a shared machine | Used. With the kernel's autogroups, `chrt --idle` still takes the share of one session: 600 to 1,900 seeds a minute at a load of 60 to 110, and about 5,000 while the machine was mostly idle. With the autogroup at nice 19, it was 15. |

## Findings

All figures are simulated.

| Seed | Focus | Result |
|---|---|---|
| 910054797, 910062007 | `snapshots` | [A read that was not linearizable](bugs/failed_writes/writer-skips-write-below-held-tail.md) |
| 910028273 | Default | [A link that never timed out](bugs/overload/idle-link-with-lost-ping.md) |
| 910024784 | `identities` | [A change of the voters without a quorum](bugs/group_rebuild/leader-without-quorum-changes-voters.md) |
| 910076381 | `snapshots` | [Bad blocks that counted as an outage](bugs/corruption/unreadable-superblocks-stop-move.md) |
| 910089807 | `damaged_blocks` | [A group that outlived its pool](bugs/deletion_guard/deleted-pool-keeps-its-group.md) |
| 910104939 | `clones` | `volume flatten` reported a block as unreadable 12 s after its repair, from an attempt that was waiting for its backoff. A report now starts the next attempt. It has no directed test. |
| 910115982 | Default | **Open.** The status says unavailable, but reads succeed. The only replica has been renamed to the name of a silent voter, and no voter answers. The directory has no leader either. A directed test with only the first two conditions passed. |
| 910109520 | `clones` | `ENOSPC` without shared undo space: a restarted member keeps 192 KiB retained, apparently of an idle volume [whose watermark it has missed](bugs/space_accounting/restarted-replica-misses-watermark.md). |

Two failures are waits and reports that the guarantees allow, but the checker does not. It is unchanged, so such seeds still count as failed.

| Seed | Focus | Case |
|---|---|---|
| 910046609 | Default | A recovery has left one of five replicas, and its host reboots. The shard waits for `server confirm`, since that disk is the only holder. The checker assumes that a converged shard has all its copies. |
| 910081040 | `lost_racks` | `cluster recover` runs 9.8 s after the start of a rebooted member, which `--trust-host-record` verifies after 10 s. The event says that the shard continues with the data that remains, although nothing is lost. The checker trusts the record at once. |

`full_disks` still fails 2 of 1,500 seeds, for the [known causes](reserved-space.md#failed-rewrites-accumulate). Seven directed variants of a failed
trim of a whole volume, on sold-out disks of 64 MiB and 500 GiB, did not reproduce them.

The development of 0.5.0 ran 128,550 seeds over eleven builds, with 23 failures. Nineteen were attributed to bugs that are since fixed, two stayed open, and two were waits or reports that the guarantees allow.
Its release had one failure in 9,100 seeds, and df39782 two shards that never converged in 1,500 seeds of `full_disks`.

## Undiagnosed seeds of 0.6.0

At about f8f50481, seed 5044 of `--focus clones` had a read that waited 12 s for a stalled disk, and in seed 5033 of `--focus guests` the
pool no longer fitted its servers. Seed 1091 of `--focus lost_voters` failed with `ENOSPC` at about e86ca115.

## After the speed changes of 0.6.0

New seeds of all focuses, from 1300000000, on the test build: 4 of 44,800 failed, and none lost data or gave a wrong answer.

| Commit | Seeds | Failed |
|---|---|---|
| f2499a03 | 20,300 | 2 |
| 7eb9dfba | 7,350 | 0 |
| bcdf90ad | 10,750 | 2 |
| c0cb32dd | 6,400 | 0 |

| Seed | Focus | Commit | Result |
|---|---|---|---|
| 1300019494 | `clones` | f2499a03 | [A flattening that waited for a backoff](bugs/group_rebuild/flatten-waits-for-cleanup-backoff.md) |
| 1300015051 | `full_disks` | f2499a03 | **Open.** Two synchronizations fail for good with 260 KiB retained, as with the [known causes](reserved-space.md#failed-rewrites-accumulate). |
| 1300036828 | Default | bcdf90ad | A permitted wait, which the checker does not allow. A clock jump times out a write of the host record, and the server stops before its next one. With the other copy erased, the shard needs `server confirm` despite `--trust-host-record`. |
| 1300031914 | `clones` | bcdf90ad | **Undiagnosed.** On three servers, a shard gets no more snapshot space, and the pool stays degraded. |
