# One large write over TLS 1.2 closed its connection

**Found by** an independent tester. `qemu-io` could not write 32 MiB at 100 Mbit/s to a small volume in a pool of 256
shards.

**Cause.** Each part fenced another shard and needed its own proof. TLS 1.2 allows about 44 between two replies.

**Fix.** Over TCP, a split write first takes over all of its shards together, so that one proof covers them. It waits
for that at most until the connection has made no progress for 2 s.

**Cost.** With competing gateways, a shard may be handed over once more. More than 44 takeovers during one request still
close the connection.

**Test.** `ClosedConnectionTest.LargeWriteNeedsOneProofForAllOfItsShards`.
