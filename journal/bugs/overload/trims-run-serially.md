# Small trims ran one at a time

**Found by** an independent tester. With 1 ms of delay to the servers, 600 small write-zeroes requests a second waited 2
s each.

**Cause.** Since [bug-trim-of-unwritten-range.md](trim-of-unwritten-range.md), each probed its own range while it
held the volume's mutex.

**Fix.** Only the shared probe holds the mutex. Up to 512 others run at once, and a request waits only for earlier ones
that overlap it.

**Cost.** Each request scans the pending ones. The SLO still omits the time of the probes.

**Test.** `RequestQueue.SmallZeroingsProbeConcurrently`.
