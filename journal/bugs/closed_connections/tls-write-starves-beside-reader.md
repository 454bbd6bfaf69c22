# A TLS client's write starved while another gateway read the shard

**Found by** an independent tester. On a link of 5 Mbit/s with 16 reads in flight, a write got no reply in 40 s.

**Cause.** The probe of [bug-paused-gateway-stale-write.md](paused-gateway-stale-write.md) waited over 1 s behind
read replies. By then the other gateway had taken the shard, and the next fence needed a new proof.

**Fix.** After a late proof, the connection starts no read until its writes are done, or have needed no proof for 2 s.
The replies drain, and the next proof takes one round trip.

**Rejected.** Keeping the old proof if the blocks' versions are unchanged: zeroing an unwritten range leaves no version.

**Cost.** Reads pause meanwhile. A client whose idle round trip exceeds 1 s needed a
[further fix](distant-tls-client-starves.md).

**Test.** `ClosedConnectionTest.ReadsWaitWhileTheirRepliesDelayAProof`.
