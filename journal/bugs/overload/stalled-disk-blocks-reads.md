# A stalled disk and a deep write queue made reads fail

**Found by** an independent tester.

**Symptom.** With one of three disks stalled, no standby and 4,000 queued writes, reads failed after 25 s.

**Cause.** Each rewrite of the settlement waited 500 ms for a write quorum, 64 at a time. The server still answered
pings.

**Fix.** After one rewrite of an epoch has waited in vain, the others complete at a majority. The longest read of the
script then took 1.7 s (real processes).

**Cost.** Those rewrites count as incomplete until the next convergence.

**Tests.** `SettlementTest.WaitsForAStalledDiskOnlyOnce`.
