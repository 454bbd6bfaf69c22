# Block status requests stalled other pools

**Found by** an independent tester. 2,000 requests for a fragmented volume made another pool's read fail with `EIO`.

**Cause.** Their probes passed neither the budget nor the bulk window, and the replies queued on links that all pools
share.

**Fix.** Each probe takes the size of its largest reply from the read window, and its timeout starts then. No request
fails now; the other pool's longest read took 0.9 s on an overloaded host.

**Cost.** A request for a wide volume starts with about 25 concurrent probes instead of 512.

**Test.** `RequestQueue.BlockStatusRequestsArePaced`.
