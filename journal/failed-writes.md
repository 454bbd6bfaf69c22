# Failed writes, reconnects and competing gateways

All figures are from a shared host.

## A timer decided whether a failed write appears

A read that found a void version, and too few other members to show the previous contents, waited 3 s (at times 100 ms)
and then returned the void version.

| Option | Result |
|---|---|
| Return it at once | Linearizable and always available, but a block can change long after its write failed. Not built. |
| Store every block again on its first read under a seal | Four device units per read while any member is down. Rejected before, in [data-path.md](data-path.md). |
| Members keep overwritten versions until the next one is committed | The only complete fix. It needs a store that keeps two versions; [built later](bugs/failed_writes/failed-write-hides-block.md). |
| **Wait while any further report could decide** | No timer. One block waits, and only while no majority of its copies is reachable. |

We first changed only the gateway, and expected that to suffice. With failed writes bounded in the checker, 43 of 800
simulated seeds failed. Synchronization copied the void version to the other replicas, and so destroyed the copies that
the read was waiting for. With synchronization waiting too, and the second change below, 3 of 600 had a late write. The
two were not measured apart.

- A takeover that misses a rack of three stores its tail on two racks. That marked the whole history as possibly
  incomplete, although a void version can hide only lower versions. A seal now records `complete_through`.
- A rebooted replica still copies the void version. If it waited, it could not serve the shard's other blocks.

Waiting then caused three failures of its own, all found by the simulator. One unreadable void version failed every
settlement, and so the whole shard; replacing void versions is now optional. A repair waited forever for a disk that had
been replaced. A lower copy count kept only the replica with the void version; our first fix missed it, because that
replica lacked no newer version and took a fast path.

Four later simulator seeds let a failed write take effect late although an intact member had the previous contents:

| Seed | Cause | Change |
|---|---|---|
| 92201294 | One earlier write without a write quorum made two void replicas the possible only holders of every block. Our first guess, that a new standby's report did not count, was a real gap but did not fix the seed. | That write is ignored for a block with a version at least as high. An intact new standby counts. |
| 93200731 | After a change from three copies to two, two replicas with older void versions counted as a write quorum. The leaving replica then overwrote the last copy. The two void versions also differed, and only the higher one delayed the convergence. | A config records the number at which each move began, and later moves are left out. Every void version counts. |
| 92301068 | A lower copy count converged while the verdict on the remaining replicas' void version was undecided. | It waits. |
| 7101612 | A standby with an old void version did not count, although a replica had a higher valid version. | Only a void version above every valid one hides anything. |

## Gateways starved each other

A gateway that lost a fence slept for up to 100 ms and returned with an epoch that was stale again. So the longer it had
waited, the less likely it was to win.

| Option | Result |
|---|---|
| Retry at once | The nearest gateway wins, and no wait is bounded. Not built. |
| Order the fences by age on every member | Puts a queue into the code that safety depends on. Not built. |
| **Queue at one member, outside the fence** | 12 real gateways read one block 16,549 times in 15 s, none above 0.1 s; before, 4 reached `EIO`. Of 16 simulated gateways, 15 completed 349 to 380 reads with the queue's member paused, and one 997. |

The turn ends by an explicit message. Ending it when the queue's member grants the fence would let the next gateway
overtake a distant one at the other members.

## Clients that close or reconnect

NBD has no client identity, so a gateway cannot tell a reconnect from a new client. The export name must carry the
volume's identity. It joins the pool's random identifier to the volume's, so existing volumes have one too. `@` is
reserved for snapshots and `#` needs escaping in a URI, so the separator is `/`.

Writes before `DISC` were lost because a `close()` with unread replies resets the connection, and four layers discarded
their buffered input on an error. The 10 s limit after a close now restarts with each completed request. Over TCP, a
reset also discards what the client's kernel has not sent; no server can prevent that.

One `NotFound` from the directory or from one member used to fail a volume until the gateway restarted. Each fence now
judges anew, and needs the deletion confirmed by enough members to rule out a majority.
