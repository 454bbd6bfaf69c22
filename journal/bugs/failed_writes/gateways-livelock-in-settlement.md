# Two gateways deposed each other without end

**Found by** an independent tester.

**Symptom.** When a settlement took over 1 s, the reads of two gateways all failed.

**Cause.** A gateway cannot hand over while it settles, so the other took over by force and began anew.

**Fix.** A gateway doubles its handover timeout, up to 16 s, each time its own settlement is interrupted.

**Cost.** After such an interruption, a takeover from a dead gateway takes longer. A long settlement is still
repeated a few times: with 1,000 blocks on disks of 150 ms, the reads took almost 25 s (simulated).

**Tests.** `SettlementTest.GatewaysDoNotDeposeEachOtherThroughoutALongSettlement`.
