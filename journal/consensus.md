# Raft on disks that may be old or cloned

## Problem

Raft assumes that a voter never forgets a vote or an acknowledged entry. Ours may return with an old disk without
knowing it, or run twice from a cloned disk. A whole-cluster power loss must still recover unaided, and 4,000 idle
groups must cost almost nothing.

## Recovery

Options 1 to 3 were rejected on paper.

1. **Ask three of the other four for their term and log position, then vote.** Unsafe: a vote or acknowledgment from
   before the rollback may still be in flight, and completes a quorum after the recovery has seen nothing of it.
2. **Also abstain up to the highest term plus one.** That covers votes. To cover acknowledgments the voter must raise
   its term, so every restart of a follower would depose the manager.
3. **Invalidate a quorum if one of its members has served a recovery meanwhile.** Safe for rollbacks, but a clone keeps
   answering new requests.
4. **Chosen: ordered session numbers, relayed in every message.** A quorum that contains a voter which has seen a new
   session discards the old one's replies. One mechanism covers rollbacks, clones and re-added voters. It costs 20 bytes
   per voter in each message, and one metadata write per voter and restart.

Voter changes use joint consensus. With single-server changes, a recovering voter of a four-voter config can miss the
committed entry that made it five. Joint consensus also replaces several voters of a failed rack in one change.

## What the tests found

| Finding | How | Fix |
|---|---|---|
| A voter with an old disk revived an old config, together with ex-voters that had deleted their replicas and so reported empty logs | Randomized test: 92 of 20,000 seeds failed | A deleted replica leaves a tombstone with a committed position, which it reports instead. 0 of 20,000 afterwards. |
| Followers waited 12 s when the leader's server was alive but had lost or left the group | Cluster tests | A leader that steps down probes the voters; a follower probes its leader when that server changes. 0.1 to 0.2 s (simulated). |
| A 146 KB command wedged a group on devices with 256 KiB of metadata | Seeded simulator | Large commands are refused above half of the free space; compaction starts earlier as space runs out. |
| A long-running client lost the directory after all five original voters were replaced | 1 of 60 seeds | The cached leader expires after 5 s, which refreshes the voters. |

Wrong guesses:

- "Deleting a replica is just another old disk." It is, but several ex-voters delete at once, and the recovery rule
  tolerates one.
- The planted bug "sessions are not relayed" seemed to be caught by the randomized test. That was the tombstone bug.
  After its fix 5,000 seeds missed the planted one, so it now has a directed scenario.

## Idle cost

Per-group heartbeats fast enough for a 2 s failover would cost 20 messages a second per group. Instead a follower trusts
its leader while a per-server-pair heartbeat succeeds, with a per-group message every 5 s as a backstop. Silence is
counted in the monitor's own ticks, so a pause of the whole host causes no election.

## Creation

A group starts with one voter and grows, instead of being created on five servers. There is then no creation message
that could arrive late and revive a deleted group. The pool's manager registers the name and frees it again, driven by
its own log, so the directory needs no garbage collection.

## Outdated configs

Version 0.1.0 could fork a group in three known ways: a founder with its first disk image, and a former voter that
rebuilt the group, either behind a partition or unaware of the move. Looking for their common cause found two more:

- A voter with an old disk and a voter that had missed its dismissal formed a majority once the third was removed,
  because recovery skipped removed voters.
- Former voters lose their tombstones with old disks, one at a time and each within the fault model. They then report
  empty logs and elect a third old disk.

In each case no voter with a log vouches for the config. Such a vote is now marked inconclusive, and an election that
needs one waits for a search.

| Option | Result |
|---|---|
| Probe the published voters for 2 s (0.1.0) | Takes silence for absence. Without any search, 1 of the first 19 seeds forks (simulated). |
| Delete a founder's first config on restart (0.1.0, for pools with several copies) | Destroys a cluster of one server, and misses the only survivor of a rebuild. Kept for those pools, because it needs no message. |
| Register new voters in the directory before they vote | Not built. It is safe at any size, but no pool could replace a voter without the directory, and the directory has no such register. |
| Tolerate one silent rack | Not built. A group can move into one rack during a partition. |
| **Every known server answers or is removed** | No fork in the seeds of docs/internals/testing.md. A rebuild now waits for unrelated silent servers, and a single server restarts 2 s later. |
| The same above 720 servers | Rejected: some server is always down. The published voters and most of the sample must answer instead. |

Mistakes on the way, all found by the randomized Raft test once it could roll a founder back:

- A new voter's uncommitted entries counted as a newer log, and blocked the election for good (seed 156). Learners no
  longer count.
- An inconclusive voter first left recovery, and any append made it conclusive, even a rejected one. It then elected
  itself, or voted for a shorter log. It now stays in recovery until it has a leader's whole log or wins. 0 of 60,000
  seeds fail since.

The search makes tombstones unnecessary for safety: the planted bug `consensus.forget_dismissal` is no longer caught in
5,000 seeds, and a test now requires that. They still let a stale voter leave without a search.

## A rebooted voter waited for an erased disk

Seeds 7000828, 7001513 and 7003953 (simulated) left a group with an erased voter for good, two of them without a leader.
The first guess, that the directory's voter maintenance rejects the new identity, was wrong: two of the three seeds
block a pool's group. The voter lists indicate a joint config with three next voters. Among three, a rebooted voter
needs the reports of both others, and only `server remove` excused one. Without that voter the group had no majority to
replace the erased one.

Recovery now also excuses a voter whose server answers under a new identity, unless it has reported a longer log before.
Every other voter must still report, and an election still needs a search. The cost: an old disk at the same time as the
empty one, which is outside the fault model, can lose a commit where the group used to wait for the operator. Treating a
replaced voter as removed everywhere was rejected without a trial, because a minority could then rebuild a group unasked.
