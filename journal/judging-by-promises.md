# Checks that judge by the promises

All figures are simulated unless they say otherwise. CPU times are from a shared host.

## Problem

An independent check broke each of the four promises on real 0.3.0 processes, after 500,000 seeds had shown no safety
violation. The simulator could not have seen those cases:

| The check | What it hid |
|---|---|
| Took the copy count from the config | A config that needs two racks in a pool with three copies |
| Required a read only from members that the product called current | Every restart that never catches up |
| Exempted discards by cancelled destinations, after a lost majority, and on any disk that was ever damaged | The rollback after a dropped standby |
| Ran `server remove` after any overlapping faults | Shards that stay unreadable with every server up |
| Left failed writes unbounded in 80% of the seeds | The timer that accepted a void version |
| Ended every fault before it checked, with repairs of milliseconds | Absent racks and interrupted repairs |
| Never read the reported state during a fault | A total outage shown as degraded |

## Choices

**The copy count comes from the operator's requests.** A lower count applies from its request, and a higher one from the
first healthy report. Applying it from the request would demand that every write blocks until each shard has begun its
move.

**A destroyed copy counts until the cluster has recovered.** A server that discards its copy cannot know that another disk
has just failed. This replaces the exemption of damaged disks: their real copies are now checked like any others.

**A majority of the copies means a majority of the replicas.** Counting the holders of each block, as the reproduction
scripts do, is not satisfiable. After a write on B, C and a standby S, both {A, B} and {C, S} would have to answer, and
they do not intersect: one could return a pending write and the other the previous value.

**Outages are a phase of their own.** Each starts from a converged cluster, and its faults last until the checks are done.
Random steps alone are too rare: a lost volume showed in 1 of 1,000 `lost_racks` seeds, and in 26 of 300 seeds of a
directed sequence.

**The strict checks first ran only in new focuses,** so that the fixes could use them while `make test` stayed green.

## Failures of 0.3.0

Each seed counts under its first violation. The previous checks passed 500 of 500 seeds.

| Focus | Seeds | Failed | Under-replicated | Discarded copy | Overcommit | Unreadable with a majority | Wrong report | Other |
|---|---|---|---|---|---|---|---|---|
| None | 1,000 | 111 | 17 | 7 | 37 | 12 | 30 | 8 |
| `absent_racks` | 1,000 | 511 | 1 | 2 | 3 | 448 | 56 | 1 |
| `slow_repairs` | 1,000 | 213 | | 26 | | 121 | 48 | 18 never converge |
| `lost_racks` | 1,000 | 375 | 4 | 27 | 3 | 50 | 290 | 1 lost volume |
| `declarations` | 1,000 | 711 | 245 | 62 | 344 | 5 | 35 | 20 |
| `many_gateways` | 100 | 11 | | | | | | 11 starved reads |
| `large_volumes` | 100 | 12 | | 1 | | 5 | | 6 |

The oracle was corrected three times after this run, as listed below, so a few of the unreadable shards are false alarms.
On real processes, three new faults of the history check failed with `EIO` before the fixes.

## What the checks found in the fixes

| Violation | Cause |
|---|---|
| A write in 2 of 3 racks | A standby freed its copy while two replicas shared a rack. |
| Writes on 3 of 4 copies after a healthy report | The pool was healthy before the raise was committed, and the move was then cancelled. |
| Two configs with one number | A rebuilt group applied an entry of its isolated former leader. |
| No leader for good | A search waited for servers that `server remove` could not find. |
| A failed write took effect late, without a reboot | A lower copy count kept only the replica with the void version. |
| Two copies needed `server remove` after one erased disk | The survivor was no majority, although it met every write quorum. |
| Unavailable, but readable | The status did not know that killed replicas resume without a manager. |

## Verdicts on proofs

A second model checked each proof without having written it.

| Case | Verdict |
|---|---|
| A rebooted server and the absent ones were a write quorum | Valid. It needs the premise that a write involves only members; a witness outside the shard could tell the histories apart. It holds however long the others have been absent, because a gateway may reach them all the time. |
| A rebooted replica and the absent voters may have moved the shard | Valid. With two copies it needs the premise that one replica is repaired without an operator. |
| Every possible holder is removed | Valid |
| A failure in the middle of a move | **Rejected.** A destination need not vote while it copies. Moves now begin with learners. |
| The end of a move is unknown | Valid once the destination has everything, which the oracle checks on its disk |
| A value that was read disappears | Valid only across a reboot. Without one, the old disk is detectable. |
| The only copy has rebooted | Valid |
| A failed write hides a block | No proof, because it assumes overwriting in place. Accepted per block: the reachable disks hold no majority of its copies. |
| A failed write takes effect late | No proof is needed, because that is linearizable. The check allows it only after a reboot or a damaged disk. |
| Restarted replicas wait for a voter quorum | **Rejected.** Members could agree on an epoch without a manager. They now do in most cases; the checks still report the rest. |

## Mistakes of the new checks

- A rebooted voting standby counted toward a majority. Two of four replicas are no majority of the copies.
- The survivor of a removed majority counted as a majority of a config with one replica.
- A disk that was really old counted as a copy.
- A new volume had to survive the loss of its group's majority without any acknowledged write.
- A lower index memory counted as an overcommit, although it does not lower the advertised capacity.
- Servers were looked up by name, which a restart can change.
- A late write had to precede the start of the next acknowledged write, instead of its acknowledgment.

## What failed

`probe_only_read_quorum` needs 1,500 to 4,300 seeds, the most of any planted bug in `make test`. A focus in which 80% of the
writes trim the whole volume caught it in none of 200 seeds, and was dropped. 800 `failed_writes` seeds did not catch
`recovery_ignores_read_values`, and 150 `lost_voters` seeds did not catch `pool.collect_only_from_roster`.

A seed now costs 0.24 s of CPU instead of 0.12 s. About half of the increase came with the changes of the product, and the
rest with the outages.

## Two long runs

60,000 seeds at 4591140 had 7 failed writes that took effect late and 8 liveness violations. One was a bug of the checker, and 13
were fixed. At ad78185, with the strict checks in every seed, 60 of 120,000 failed. These are open:

| Violation | Count | Example seeds |
|---|---|---|
| A failed write takes effect late, with two copies | 2 | 95027951, 95060082 |
| A write is left in four of five racks during drains | 1 | 95080266 |
| Healthy, but short of copies | 1 | 95021909 |
| Unreadable with a majority, without a voter quorum | 36 | 95000111, 95002886, 95012560, 95052914 |
| The same with a voter quorum | 4 | 95007939, 95085018, 95064337 |
| No leader | 8 | 95004415, 95039079 |
| A shard never converges, a corrupt block stays, or a group leaks | 5 | 95074970, 95073754, 95014156 |
| Unavailable, but readable | 3 | 95034113, 95052629 |

Also known: a cancelled reduction of the copy count can let a failed write take effect late, and a pool can stay healthy while the
standby that holds a write's second copy is silent.
