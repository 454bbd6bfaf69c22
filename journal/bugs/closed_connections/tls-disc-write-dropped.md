# A second TLS connection cancelled the first one's write before DISC

**Found by** an independent tester. 4 of 10 such writes were dropped without any fault.

**Cause.** After any later attachment, a reset connection had no grace period.

**Fix.** It loses the grace period only if its shard also had a conflict of writers since its last proof.

**Cost.** None.

**Test.** `ClosedConnectionTest.LaterConnectionWithoutAConflictCancelsNoWriteBeforeDisconnectRequest`.
