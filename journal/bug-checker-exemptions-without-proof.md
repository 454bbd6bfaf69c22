# The simulator excused more than was proven

**Found by** an audit of the checkers. [testing.md](../docs/internals/testing.md#checks) lists what remains.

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

- A probe of the history check resends after a closed connection ([proof](../docs/internals/failed-writes.md#two-gateways-write-one-block)).
  Its only bound on latency is the request timeout.
- Half of an even number of replicas are no majority. The check still demands reads of them and a standby if none has rebooted.
- One disk is damaged at a time ([proof](bug-two-damaged-disks.md)), and none that holds the only copy.
- An old disk knows a server that is not removed ([proof](bug-sole-voter-forks-after-search.md)).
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
