# Without a voter quorum, one restart made a majority unreadable

**Found by** the simulator, as its most frequent failure, and by an independent tester on real processes. With three of six voters
down, blocks with two of three copies running failed with EIO after one more server restarted.

**Causes.** We expected reboots. Most seeds had a process restart with a new address or rack.

| Restart | Cause | Fix |
|---|---|---|
| New address | The member served, but only a config could tell gateways where. | Gateways and resuming peers look it up in gossip. |
| New rack | The member stayed inactive, because it would count as a copy in its former rack. | It resumes and votes, and takes writes only from gateways that count it as no copy. |
| Reboot | It needed a majority of the shard without itself. | The voters' logs exclude a later config, and a witness quorum bounds the epochs. |

docs/internals/recovery.md has the rules. Reading the resumption also showed a gap that no run had: a source of the recovery that
had missed the exchange of epochs could later complete a write that counted a rolled-back copy. The request that starts a
synchronization now carries the lowest epoch.

**Rejected.**

| Option | Why |
|---|---|
| The next generation, once the voters exclude a later config | The absent replica and the lost state may have used that generation. Its seals would void later acknowledged writes. |
| One fixed high range of epochs | It serves one reboot per config. |
| Skipping one level | An attempt that reaches only the absent replica puts that level to use unseen. Hence three rounds. |
| A generation in which no write is acknowledged | Two sides could still choose equal epochs, and a settlement writes under them. |
| A config with the same number and a new address | Gateways relay configs, and a clone would then find its own address in one. |

The first address lookup covered only members whose data link had failed. A gateway that had sent nothing but fences never had
one, and 6 of 2,500 focused seeds still failed.

A temporary build resumed at once, took the new path in 70% of the attempts, and let managers readmit only during 200 ms of every 4 s.
It violated no safety check in 11,000 seeds.

**Open.** A reboot with a new address waits for a manager, as does a shard with a config that may or may not be committed.

**Cost.** No format changes. One flag per write frame, three new fields and one call. Such a resumption takes three metadata commits
on each member, and a config allows about 60 of them. Earlier gateways get no benefit, and earlier voters do not answer.

**Tests.** `Resumption.Replica*` and `ResumptionOfNonVoter.*`, and two with the planted bugs `count_copy_in_former_rack` and
`pool.resume_without_voters`.

**A later design, rejected on paper.** Accept half of the shard as a witness quorum, and give each half its own offset within a level.
Let the present half be B (rebooted), C and C's standby. Earlier, A may have resumed several times with B and the standby in B's rack, and
B's old disk hides that. A write that B, C and the standby in A's rack acknowledge later then has an epoch below A's seals, which void it.

## Half of a shard

The script still failed in 5 of 12 runs: one rack and the standby beside the rebooted replica were absent. That half and the other one
share only the rebooted server, so neither can bound the other's epochs.

**Fix.** The replica resumes for reads only. Its half has no write quorum anyway, and epochs in the wrong order cannot void an acknowledged
write if none is acknowledged under them. docs/internals/recovery.md has the rules.

| Rejected on paper | Why |
|---|---|
| Reads without any new epoch | Nothing would seal a failed write on the absent replica. It would take effect late, even with intact disks. |
| The voters record the levels | They split three to three as well. |
| A random epoch | Two owners of one epoch would be improbable, not impossible. Hence the arbiter. |
| The replica recovers, and a majority reads | A write that counts its lost copy may reach the standby afterwards, under a higher epoch. |
| Serving a version that the replica lacks | The absent half's higher seal would take the value back on its return. Such a block waits. |
| Voters that are never standbys | One more failure gives the same case. |

The script passed 8 of 8 runs. A temporary build resumed read-only wherever it could, used read-only epochs even with another majority, and
let managers readmit only during 300 ms of every 6 s. It violated no safety check in 6,000 seeds with 11,000 such resumptions (simulated).

**Cost.** Three protocol fields. Writable epochs skip half of each generation, which costs one fence per 32,768 changes of owner. In this
outage, each read asks one more member and each change of owner stores a seal. Gateways of 0.4.0 get no benefit. The known limits for an old
disk and an unacknowledged write now apply to this case too.

**Tests.** `ReadOnlyResumption.*`.
