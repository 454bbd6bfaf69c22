# Restarts, rebuilds and the age of a disk

Simulated unless stated. Real runs shared their host with other work.

## Problem

Version 0.3.0 took every restarted disk for a possibly old one. With one of three racks down, one restart blocked reads, and
a power loss left no manager. A rebuild could lose a volume with acknowledged writes. Fork prevention compared two timers.

## Evidence

| Option | Assessment |
|---|---|
| A file on the root disk, written at a clean stop | Rejected. A restored virtual machine restores both, and a kill leaves nothing |
| Offset and checksum of the last device write | Rejected on paper. A write in flight may replace that block |
| A flag "the disk is current" | Wrong: a restore and two restarts would set it |
| **Incarnation and journal position in shared memory; the result lists the continued incarnations** | One store instruction per commit, which was not timed |

A Raft replica with evidence keeps its session number. The restart is then a pause, and the argument for clones holds
unchanged. Reopening a store rounds its position up to a page, so the check uses the end of the last record.

The memory was first keyed by the server's identifier. A second copy of a stored cluster, in another directory, was then
judged old. The key now includes the device path.

Fences could be durable instead of in shared memory, which would also cover a confirmed reboot without a manager. That puts
a device write before each config takes effect, and was not built. The focus `absent_racks` failed for lack of a voter quorum in
8% of its seeds before, and in 7 of 600 with the shared memory and the proof in docs/internals/consensus.md. Those remain.

## Voters

Six voters recover from a power loss with four running. Six alone would have been worse than five in three layouts:

| Racks | Six voters | Rule |
|---|---|---|
| 3, 2 and 1 servers | The largest rack has half | Drop voters until no rack has half |
| Five | 40% of the losses of two racks end the quorum | Five voters |
| Three, during a staggered power loss | The drop above left five, which cannot recover without a rack (1 of 700 seeds) | Keep the failed voter instead |

The voters of a whole dead rack of three are still replaced. Keeping them would survive "A fails, then A returns as B fails", but
not "A fails, then one server of B". We judged the second more common, without measuring.

Seed 1799438225 of 1cced9c created a pool while one of three servers drained, and then erased one of the others. By its log and
the code, the group had two voters. A group of two now recruits a draining server.

## Searches

A search was valid for 5 s, and a newer log was remembered for 12 s. Both are gone: a search holds until a voter's session
changes, because only then can a voter have forgotten a newer log. We had rejected waiting for all servers of a large fleet, since
one is always down. But each has to answer only once.

With seven servers instead of six, the randomized Raft test found a fork at seed 187, without tombstones. An empty former
voter vouched for an old disk, and that disk's report made its vote conclusive. The first guess, that the search skipped the config's
own voters, changed nothing. A vote without a log is now never conclusive: 0 of 16,000 seeds fail, with and without tombstones.

The planted bug `consensus.skip_recovery` then went uncaught in 5,000 seeds, because the search covered for it. It now ends the
recovery altogether.

## Metadata beside the data

| Option | Assessment |
|---|---|
| Hide a volume until `copies` racks store it | A second commit, and no creation during a rack outage |
| The gateway sends the volume with its fence | Not from 0.3.0 gateways, and not for repairs |
| **A member stores a block only after a catalog and config that cover it** | One comparison per write. A member without the catalog asks its peers |

On real processes, `volume_lost_after_group_rebuild.py` still returned 42 of 96 blocks wrong with six voters and the fleet-wide
collection. With this rule it passed 6 of 6 runs.
