# Writes without a quorum stalled reads

**Found by** an independent tester. With one of three racks down and 256 MiB of writes waiting, a 1 MiB read took 65 s,
and the last write failed after 93 s.

**Cause.** Such a write sent nothing, but spent tokens and held the bulk window for 100 ms. Both queues are FIFO and
were shared with reads, and the 25 s started only behind them.

**Fix.** A write waits for its quorum before both queues, with its timeout running. One that loses the quorum while
queued returns its tokens and goes back. Reads have their own window, which a read without a quorum does not hold. The
read now takes 3 ms, and the last write fails after 26 s.

**What failed.** With two windows, `SharedGateway.LargeRequestsDelayNoOtherPoolOnASaturatedLink` saw 10.6 ms: the read
window restarted at 1 MiB on a link that the writes had just found congested. A window now keeps a reduction for 1 s.

**Cost.** Up to three more checks of the members' liveness per write. A pool that reads and writes in bulk starts with
two windows.

**Test.** `RequestQueue.WritesWithoutAQuorumDelayNoReadAndFailTogether`.
