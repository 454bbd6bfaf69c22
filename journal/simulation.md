# Seeded simulation

All figures are simulated, except CPU times.

## Problem

The design's model covered one block, three copies and an atomic log. It left out seals, concurrent requests, other copy
counts, partial blocks, trims, standby replacement, handover and Raft. The production code needed a check of all of these
together, cheap enough for a million runs.

## Choices

**Whole servers instead of modules.** Bugs 1, 2, 7, 8 and 12 below each arise between two modules.

**Bursts instead of steady load.** Tenants are nearly idle except around each fault and config change. A seed then has
about 29,000 events in 28 simulated seconds and costs 0.14 to 0.25 s of CPU, depending on the host. The profile is flat
(`malloc` and `free` take 18%), so we did not tune further.

**One process per seed.** A failed assertion, a crash or an endless loop then fails one seed, and LeakSanitizer checks each.

**A search instead of a per-sector register check.** Checking each sector alone is linear, but accepts a torn block, and
trims make values repeat. The checker searches over whole blocks, with five reductions that `block_search.cc` lists.

**Durability in two steps.** Opening a copy of every disk at each acknowledgment would cost a store recovery per write.
Instead, each acknowledgment is compared with what the stores reported durable, and each reopened store with its reports.

**Directed fault sequences.** The first version drew independent faults. It passed 6,000 seeds without a safety
violation, and that meant little:

| | Independent faults | With quorum sequences |
|---|---|---|
| `no_restart_merge` | missed in 600 seeds | seed 12 |
| `consensus.skip_recovery` | missed in 600 seeds | seed 153 |
| `restart_merge_from_one` | no safety violation in 491 seeds | 7 of 1,000 seeds |
| Real safety bugs | none in 6,000 seeds | bugs 1 and 3 within 4,000 seeds |

`restart_merge_from_one` also needed partial partitions: with two members fully isolated, the pool's group had no quorum
to readmit the restarted one.

## Bugs found

| | Effect | Cause | Fix |
|---|---|---|---|
| 1 | **Acknowledged writes lost** with two copies (2 of 4,000 seeds) | The manager dropped a standby that only it could not reach. The standby held the second copy; then the first disk was rolled back. | The standby first loses its vote, stays a recovery source, and leaves with the next convergence. |
| 2 | **A write took effect twice** (1 of 180,000) | A failed device write was reported as not stored, but survived the restart. The gateway sent it again without a conflict check. | Such a write is reported as possibly stored. |
| 3 | **An unacknowledged write appeared late** with no member down | A reset or retransmission made a healthy member look silent for 50 ms, so a read accepted a void version. | The read waits 3 s for every member. |
| 4 | `server remove` removed a running server | One probe failed on a stale link; an identity that gossip lacked was not probed at all. | Three attempts, for every identity. |
| 5 | Directory and pool logs on one disk | Draining voters left without replacements. | Three voters stay. |
| 6 | A shard unavailable for good | One member had a corrupt, unacknowledged version, which restarted replicas insisted on copying. | A version that no majority can hold is skipped. |
| 7 | A pool's group stuck for good | An infeasible target filled the metadata map with log entries, so nothing could commit or compact. | Shard count and proposals are bounded by the free space. |
| 8 | A restarted member never rejoined | The manager retried one oversized command. | It then commits one shard at a time. |
| 9 | No leader, or a lagging voter, for good | Two single-server racks changed addresses and missed each other's updates. | Digests relay a record of a third rack. |
| 10 | The manager aborted | Removing four of five replicas one by one produced 13 standbys. | No move starts above the member limit. |
| 11 | Requests took 11 s | Two gateways kept restarting the timeout for deposing a dead third. | The timeout does not restart. |
| 12 | Requests took 10 s | With a stalled disk, hedging and takeover both began at 1 s, so gateways deposed each other. | Hedging begins at 0.5 s. |
| 13 | A pool degraded for good | An evacuated disk got no traffic, so it stayed marked as slow. | A slow disk is probed. |
| 14 | Leaked blocks | A write was in flight when its volume was deleted. | Reclaim waits for writes. |
| 15 | Leaked Raft replicas, which block a drain | Their voters were erased, or their founder's disk predated the group. | Both count as evidence that the group is gone. |
| 16 | **Acknowledged writes lost** with two copies (1 of 180,000) | The fix for 1 took a restarted standby for a new one. | Recovery needs every standby while none votes. |
| 17 | **A value that had been read vanished** after two of three servers were destroyed | A write without a write quorum was never copied to the third replica, yet the pool was healthy. | The gateway makes the members request a sync. |
| 18 | **A value that had been read vanished** (1 of a million) | A resent partial write carried the rest of its block from before the new epoch. | Each attempt reads the block again. |
| 19 | **An acknowledged write lost** (2 of a million) | A member with a slow disk answered the new owner's read, and then acknowledged the deposed owner's running write. | Reads wait for the running writes of earlier epochs. |
| 20 | No leader after one more failure | Groups shrank to two voters, or held two identities of one server. | Neither is left standing. |
| 21 | No leader for good | A recovering voter probed stale addresses from the candidate's config. | Vote requests carry current addresses. |
| 22 | A pool that could not be deleted | It was registered while its group had one voter, whose disk was then rolled back. | Such a creation fails. |

The first fixes for 1, 14 and 17 were each incomplete; only the next, larger run showed it.

| Run, each after the fixes for the previous one | Seeds | Safety failures | Liveness failures |
|---|---|---|---|
| 1 | 180,000 | 4, of which 2 in the checker | 29 |
| 2 | 987,000 | 2, of which 1 in the checker | 16 |
| 3 | 1,008,000 | 3 | 6 |
| 4 | 987,000 | 0 | 14, listed in [testing.md](../docs/internals/testing.md) |

Any change of the code gives every seed another schedule. Run 3 found a bug that run 2 had missed, so run 4 does not rule
out one of similar rarity.

## The fourteen liveness failures of run 4

Each seed was replayed at its own commit with a log line per Raft message. The symptoms misled: the three groups with
"no leader" had three different causes, and "a fifth copy does not fit" was a forked Raft group that held grants.

| | Seeds | Cause | Fix |
|---|---|---|---|
| 23 | 198736 | A voter reported an uncommitted entry, then lost it with an old disk. Its later reports were ignored. | Recovery keeps the lowest report. |
| 24 | 278006, 166674 | **A forked group.** The founder's disk was rolled back to the milliseconds in which it was the only voter. | Such a founder deletes its replica. |
| 25 | 438663, 83736, 134923 | Shard count and commands were sized by the manager's metadata map, not the voters'. Recovery was one command. A single shard's command exceeded the 2 KiB that were always allowed. | Limits follow the voters; recovery takes several commands; 8 KiB. |
| 26 | 653519, 1001301 | A stalled disk answers pings. Without hedge credit each step of a settlement took 0.5 s, and another gateway took over after 1 s. | A member that left the fence unanswered is late. |
| 27 | 541130 | A new disk was recognized only at the old address. | The monitor also looks the name up. |
| 28 | 12308 | Only the leaderless group knew the erased identity, so `server remove` missed it. | The command asks the voters. |
| 29 | 433730 | The directory listed only former voters. | The client looks for the layout. |
| | 599520, 605748, 760394 | Wrong assumptions of the simulator, listed below | |

Raising the smallest metadata map would have hidden 25, but not for disks of very different sizes. Replacing voters that
are short of space was rejected, because a fleet in which all are short would change voters forever.

## Focused seeds

A failure in 70,000 seeds costs 3 core-hours to see. `--focus` restricts the fleet and the fault kinds, and changes no
check. Bug 30 showed in 6 of 219,000 focused seeds and in none of 133,200 others. Bugs 33 and 34 showed in over half of
the first 200 `lost_voters` seeds, although a directed test of that path passed: it had never changed a voter.

| | Found by | Cause | Fix |
|---|---|---|---|
| 30 | `small_groups` | The group of a deleted pool lacked a quorum for good, and no command could find it. | Its voters ask the directory. |
| 31 | No focus | A voter that had just heard from its leader served a layout without an existing volume. | It must have applied the leader's commits. |
| 32 | `contention` | The 3 s wait of fix 3 restarted with each epoch, and competing gateways end an epoch after 1 s. | The wait carries over. |
| 33 | `lost_voters` | A former voter's tombstone refused to recreate the group. | It refuses only old terms. |
| 34 | `lost_voters` | A recreated group began at term 1 again. | It starts above every old term and index. |
| 35 | `lost_voters` | The directory still listed a running former voter. | That server confirms that it is none. |
| 36 | No focus | Without a manager or the directory, a gateway kept the layout of an old disk. | It searches on if no majority confirms the layout. |
| 37 | `small_groups` | **A forked directory.** A former voter with an old disk saw its fellow voters removed, rebuilt the group alone, and deposed the real leader. | It first probes the published voters. |

The first fixes for 30 and 31 were wrong or incomplete: one discarded a voter that had meanwhile found a leader, and the
other trusted a new leader's commit index. Run 7 showed both.

| Run | Seeds without a focus | Failures | Focused seeds | Failures |
|---|---|---|---|---|
| 5 | 133,200 | 1 | 300,630 | 63, of which 56 had the symptom of a mistake in the simulator |
| 6 | 322,000 | 1 | 181,950 | 0 |
| 7 | 331,500 | 2 | 62,000 | 2 |
| 8 | 1,000,000 | 3, listed in [testing.md](../docs/figures.md#fault-tests) | | |

All were reported by liveness checks. Bugs 24 and 37 break Raft's safety, but no check compares the logs of the directory
or of short-lived pools.

## Checks of logs and discards

Review, not the simulator, had found that a discarded hedge left a write in two racks, and only liveness checks had seen
bugs 24 and 37. Two checks close these gaps: one compares every committed Raft entry, and one counts the racks of each
acknowledged write whenever a store discards it. [consensus.md](consensus.md#outdated-configs) has the forks.

| | Found by | Cause | Fix |
|---|---|---|---|
| 38 | Discard check, 8 of 400 seeds | **An acknowledged write in too few racks.** The manager released a dropped standby, or the destination of a cancelled move, at once. A write under the last config could count on it. | The release waits for the next convergence. If the majority is lost before that, the member returns as a standby. |
| 39 | Large-fleet mode, 5 of 3,000 seeds | For 90 s after any restart a server gave no layout without a manager, so reads failed despite a majority. | It refuses only until it has seen a manager. |
| 40 | Large-fleet mode, 7 of about 80,000 seeds | **No voter was ever replaced** after several had changed their addresses. Each new voter took longer to locate them than the leader waited. | The leader first commits the new addresses. |
| 41 | Large-fleet mode, 1 of those seeds | A takeover took 10 s. A stalled disk reported an unacknowledged version, but never its data. In a small fleet a new config usually ends that wait. | The read drops that report after 500 ms. |
| 42 | 2 of 1,029,000 seeds | A pool with one copy was created with one voter, whose old disk then left its name and grants without a manager. This is bug 22, whose fix had exempted such pools. | Only a cluster of one server is exempt. |
| 43 | `lost_voters` in the large-fleet mode | A group that had lost every voter was never recreated, because the members' roster still named a running former voter. | That server only has to answer the search. |

| Run | Commit | Seeds without a focus | Focused seeds | Failures |
|---|---|---|---|---|
| 9 | `c995ca8` | 103,600 | 73,600 | 4, in which a new check reported what a fault had destroyed |
| 10 | `080d9e2` | 180,000 | 53,000 | 8: bugs 40 and 41 |
| 11 | `41c6aee` | 1,029,000 | | 2: bug 42 |
| 12 | `844b85b` | 1,005,000 | | 2: bugs 44 and 45 |

Runs 11 and 12 each missed what the other found, so further liveness bugs of that rarity are likely. The fix for 42 made
the failing seed of 43 pass by changing its schedule, and only 200 further focused seeds showed the bug again.

For 38, synchronizing before the drop is not enough, because writes continue until the drop. Marking the standby as
leaving would be, but 0.1.0 rejects that flag without a successor.

Half of the discard check's first reports were its own mistake: a write that a crash interrupts can be durable without
ever being reported, and a synchronization then rightly skips it. The log check had to allow one loss: the rollback of a
group that really has one voter (3 of 177,200 seeds).

The directed test for 40 passed without its fix in three versions, and that for 41 in one. A second model's review
found two exemptions from the copy count too wide: a write that had ended could stand in for a later one, and a trim
needed no tombstone over a failed write. The planted bug `probe_only_read_quorum` checks the second.

A test switch forces the large-fleet mode on 3 to 12 servers, at no extra cost per seed. A real fleet of 721 servers per
seed was not tried.

Halving the cost of a seed failed. The profile is still flat, with no function above 6% (measured, on shared cores):

| Build | CPU per seed |
|---|---|
| tcmalloc preloaded | 0.117 s instead of 0.129 s |
| That, profile-guided optimization, ThinLTO and static protobuf | 0.129 s instead of 0.165 s, for two further builds of 3 minutes |

With an hour-old profile the second was only 5% ahead of the first, which the large runs therefore use.

## After version 0.2.0

| | Found by | Cause | Fix |
|---|---|---|---|
| 44 | Seed 61416432 | A drain had moved one of two replicas to the server of the voting standby, so one disk held a majority. It corrupted an unacknowledged write, which the restarted replica could neither copy nor skip. | Such a standby does not vote. |
| 45 | Seed 62425022 | In a large fleet a gateway followed no new address, believed an outdated voter for good, and searched only after the request's timeout. | Every 8 s of an outage it runs the lookup of a small fleet, and asks the racks for addresses. |
| 46 | New fault `unreadable_blocks`, 3 of 880 focused seeds | A read error of one data block counted as transient. Scrub did not repair it, and a synchronization retried it forever. | It counts as corruption if the superblock is readable, or after 60 s. |
| 47 | `lost_voters`, 2 of 1,500 | **A shard read as zeros.** A recreated group knew only a roster from before the shard's last move, found no config, and placed the shard anew. | It asks the whole fleet, and otherwise reports the loss. |
| 48 | `damaged_blocks`, 1 of 12,000 | **A failed write took effect late.** One bad block failed a replica's read of a range, which exposed the void versions of its other blocks. | The gateway then reads each block by itself. |
| 49 | Seed 80020287 | **A forked directory** in the large-fleet mode, within the documented exception. Its founder, with an old disk, reached only new servers, and these were most of its sample. | The directory, and any only voter, waits for the whole sample. |
| 50 | Seed 81007082 | Without a manager, a gateway preferred the configs of a voter with an old disk. It compared revisions, but a member reports only that of its catalog. | It merges the configs of all answers. |
| 51 | Seed 82046824 | During a move, a disk that failed all reads held the only copy of an unacknowledged write, and reads never avoided it. | A retry treats that member as late. |
| 52 | Seed 82053642 | A fence waited for a silent member after a majority had granted the same epoch to another gateway. One request took 12 s. | The round ends at that point. |

Bugs 49 to 52 appeared within about 230,000 unfocused seeds, where the previous million had two. We cannot explain the higher
rate. Reading suggests that 0.2.0 has the same four faults, but we did not reproduce them there.

For 44, requiring two servers only for the write-back of a read would have kept reads available through a failure of the
other replica. It was rejected, because seals and lost majorities would still have depended on that one disk.

For 45, a search after 8 s in every fleet would have passed the seed. But 4,000 gateways that each call 18,000 servers
would prolong an overload, and such a search cannot end within a request's timeout. The delay is now proportional to the
fleet's size, so the simulator's small fleets do not show the wait that a large one keeps.

Wrong guesses:

- The first fix for 48 passed its directed test but not the seed. It handled corrupt replies, and the seed had failed ones.
- Four directed tests for 44, 45 and 47 first passed without their fix. In those for 45 a directory voter still answered.
- The simulated device failed with another status code than the real one, which review found. In production the fix for
  46 would have treated every outage as corruption at once.

Two excuses were removed from the checks: a disk that had once been erased, rolled back or unreadable was exempt from the
restart check for the rest of its run, and a final request could be repeated. The excuse for an undelivered config had
never been used in two million seeds, but `silence_in_moves` needs it for 127 reads in 8,000 seeds.

`fence_ignores_running_writes` fails 12 of 660 `slow_takeovers` seeds. The model's rule against reads without ownership
had no planted bug. Serving the reads of a deposed gateway was not enough to fail one of 600 seeds, because a gateway
normally hands over first.

### Cost of a seed

Measured on a shared host. The same binary took from 0.08 s to 0.14 s as the load on the other cores changed, so only
the figures within a row are comparable. The traces are equal in each row.

| Change | CPU per seed before | After |
|---|---|---|
| 20 seeds per process | 0.157 s | 0.121 s |
| Then tcmalloc, or mimalloc (not kept) | 0.121 s | 0.114 s, 0.112 s |
| Free lists for small objects, instead of tcmalloc | 0.143 s | 0.127 s |
| Profile-guided optimization, ThinLTO, `-march=native`, static Protobuf | 0.163 s | 0.148 s |
| BOLT (not in the build script) | 0.148 s | 0.137 s |
| Huge pages for the code (BOLT's `-hugify`) | 0.137 s | 0.136 s |

The optimized build takes 0.080 s on a half-idle host and 0.11 s on a full one. No function has more than 5% of the
profile.

## Directed tests

Bugs 1 to 3, 16 to 19 and 23 to 37 have a directed test. Except for 16, 19, 28, 33 and 34, each was run with its fix
switched off. Three passed that way at first and were rewritten: in one, a retry on a dead link hid the missing rule, and
in two the timing never reached it. The test for 28 covers the collection of voters, not the command, and the corrections
to 30 and 31 have none.

## Mistakes in the simulator

- Four planted bugs first counted as caught because they changed a seed's schedule, which then hit an unrelated liveness
  bug. A bug now counts only if it violates safety in a seed that passes without it.
- A host without power retransmitted its lost segments once a partition healed. That completed a dead gateway's partial
  writes, and hid bug 3. It showed as `no_seal` failing only 1 of 1,000 seeds.
- The first exemption for rolled-back, unacknowledged writes also dropped later reads, and could have hidden a lost write.
  A review by a second model found that, and that single failures were allowed an operator's help. Both are narrowed.
- The narrowed exemption was then too tight: the other holder can return the write just after the rollback. It now ends at
  the block's next acknowledged write.
- A rollback to a disk that was not yet formatted gave a new identity, which the simulated operator never removed.
- A group counted as converged before a new voter had the config that names it. The next step then destroyed all its
  real voters.
- A gateway was expected to start when three of its join addresses had changed and the fourth server was down. The first
  correction counted an added address before the gateway had restarted with it.
- Reads were expected under a config that only the silenced servers knew.

## Limits that the runs showed

- A member with a void version has overwritten the block's previous contents. If the other holders of those contents fail
  before a gateway has cleaned up, a read must return the void version or nothing, and it returns the version. So the bound on late writes
  is checked only when faults do not overlap. Keeping the previous version on disk would close this gap.
- A restarted server may have an old disk. If another disk of a two-copy shard or a three-voter group is lost as well,
  recovery waits for `server remove`.
