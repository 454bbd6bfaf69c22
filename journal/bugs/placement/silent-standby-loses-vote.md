# A silent standby lost its vote without a successor

- **Found by:** the simulator (`two_copies` seed 420000329 at 76353f5).
- **How it showed:** one of two replicas lost its disk. The other one and the standby's server ran, but the shard was never repaired.
- **Cause:** a standby on a draining server, or on the destination of a move, was dropped as soon as it was silent, even with no successor.
  A new one votes only after a convergence, which then needed both replicas.
- **Fix:** the deciding standby stays while it is silent and has no successor.
- **Wrong guess:** that any drain on three racks drops the vote. In a simulated drain of a rack of two servers, 104 shards kept it throughout.
- **What remains (KC9):** a replica that fails before its silent standby is replaced blocks the shard. No protocol can serve it: the
  survivor cannot tell whether those two have acknowledged a write. With three servers, a finished drain leaves none for a standby.
- **Cost:** a drain of that standby waits for its return or removal.
- **Test:** `LostStandby.KeepsItsVoteDuringAMoveWithoutASuccessor`.

An independent review accepted the proof of KC9, given that one silent server blocks no write: the other replica and the standby are then a
write quorum. One of two copies is also no majority, so guarantee 4 does not require that read.
