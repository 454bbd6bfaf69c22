# The simulator excused more than was proven

**Found by** an audit of the checkers. [testing.md](../../../docs/internals/testing.md#checks) lists what remains.

| Exemption | Now |
|---|---|
| A corrupted disk counted as absent for every block. | Only for a block that its store cannot read |
| An old disk counted as absent. | After a reboot it counts as rebooted, unless it lacks the grant. |
| No read was required after the removal of a majority. | Only while the config names an absent member |
| A failed status query or `server list` passed. | It fails, unless no server of the pool is reachable. |
| A wrong report passed if it ended within 5 s. | Only if the layout changed, or a read found a corrupt block, after the query |
| The state was compared with the first block of each shard, of one volume. | With every block of every volume |
| No server was destroyed beside a corrupt disk. | Up to `copies - 2` are. |
| `lost_voters` spared one voter of the directory. | It may destroy all, and the operator runs `cluster init`. |
| A crashed gateway restarted only after its partition. | In half of the seeds with overlapping faults it restarts at once. |

The history check on real processes required nothing during six faults. It now requires reads whenever a majority of the
copies is reachable, and after `overlap_faults` writes too.

These stay, because the promises end there:

- A probe of the history check resends after a closed connection ([proof](../../../docs/internals/proofs.md#two-gateways-write-one-block)).
  Its only bound on latency is the request timeout.
- Half of an even number of replicas are no majority. The check still demands reads of them and a standby if none has rebooted.
- One disk is damaged at a time ([proof](../corruption/two-damaged-disks.md)), and none that holds the only copy.
- An old disk knows a server that is not removed ([proof](../group_rebuild/sole-voter-forks-after-search.md)).
- `lost_voters` leaves each shard a replica. `lost_racks` destroys every holder, and checks that no read is wrong.
- A new client gets the present addresses: without one that answers, it can reach nobody.

## A scenario outside the fault model

Seed 300039542 at 59372c7 lost both copies of a write. A corrupt superblock had made the scenario replace one holder's disk, which
ended its record of a corruption. It destroyed the other holder 0.8 s later, although its rule is to destroy fewer racks than
copies. A disk that has not recovered now counts toward that limit.

## Checks that contradicted the documented limits

| The check demanded | Why no protocol can |
|---|---|
| A repair from a minority of the replicas, without `server remove` of an erased disk | That disk may only be unmounted. |
| `copies` racks at the deletion of a released copy | A server had changed its rack after the release. The racks now count as of that commit. |
| The removal of every ID that an ambiguous name lists | One was a running server that had borne the name. |

Seeds still fail in three documented limits, because the checker gets no new exemption: a replica at a new address that may be
a clone, the removal of both majorities in `copies` racks, and an erased voter that is half of one list during a change of the voters.

## Outcome of each item of the audit

| Item | Outcome |
|---|---|
| KT3, KT5, KT15: void and late failed writes | The exemptions are removed. |
| KT4: damaged disks; KT9: avoided scenarios | Narrowed as above |
| KT6: erased reads | Narrowed, and **still without a proof**. The write was never acknowledged, the old image lacks it, and the reboot is in that downtime; or every holder is destroyed. The history up to the loss is checked in full, and a value that has vanished may not return. |
| KT8: the state check | A failed query is excused only if no replica of the directory is reachable either. A shard without blocks excuses `unavailable` only if it need not serve reads. The check still starts 60 s into an outage. |
| KT13: overcommit | [One exemption is removed](overcommit-check-exemptions.md). Standbys are still not counted; `StandbyData.KnownIssue*` shows the consequence. |
| KT14: failed reads of an intact disk | Such a disk no longer counts as damaged, so the fault also overlaps real damage and hits pools with one copy. |
| KT16: availability on real processes | Three more faults require writes and a standby's vote, and no read probe is resent. Two faults require only the reads of a majority. |
| KT18: planted bugs | Not examined again, for lack of time |
| KT20, KT21: scenario limits | [Restored in simulated time](scenario-limits-relaxed.md). CI still checks no times of three scenarios; there was no time for that. |
| KT23: benchmarks | One run with 15 GB, of the test build on a loaded machine: `silent_rack_after_attachment` had 15 ms against a limit of 100. **`catch_up` missed,** with 70 µs against 50. |
| KT24: skips | `make test` builds both releases for the upgrade tests. A missing release or privilege still skips tests instead of failing them. |

**Withdrawn:** requiring a standby's vote in `fail_rack_after_hiding_writes`. With two copies on three racks (seed 2), reads
failed when a second rack was cut off just as the first returned. One of two copies is no majority. The exact cause was not established.

## Failures among 40,000 seeds at c036f16

| Seed | Cause | Outcome |
|---|---|---|
| 700033343, 700037327 | A replica rebooted at a new address beside an absent one. | The known limit of a possible clone |
| 700027412 | A rebooted replica and the absent servers were a majority of one list in a change of the voters. The checker judges the union of both lists. | As `Resumption.KnownIssueRebootInAChangeOfTheVotersBlocksReads` |
| 700007363 | After a power loss, the recovery crossed four paths that drop large packets, one after another. Detecting each takes about 8 s, so a read failed. | Open, without a test or an attempt |
