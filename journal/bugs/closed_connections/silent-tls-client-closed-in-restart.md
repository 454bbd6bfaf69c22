# A link outage of 20 s closed a TLS connection if a server restarted

**Found by** an independent tester. The write in progress got no reply, although there was no other writer.

**Cause.** A sent write keeps its block lock while it waits for a proof, and closed its connection after 10 s to free
that lock.

**Fix.** It does so only while another connection waits for the lock.

**Cost.** None.

**Test.** `SilentClient.SentWriteIsAbortedOnlyIfAnotherConnectionWaitsForItsBlock`.
