# A takeover from a paused gateway took 1 s per shard

**Found by** an independent tester.

**Symptom.** A sequential read of a volume with 103 shards completed 27 requests in 30 s.

**Cause.** Each shard waited for the handover by itself, and knew the owner only by an identifier of that shard's
session.

**Fix.** A refused fence names the owner's gateway. After a forced takeover from that gateway, each other shard waits
for only one fence of 50 ms, once. A handover clears the record. Keeping the record on the servers was rejected: the
shards of a wide pool share few servers.

**Cost.** Two fields in the fence, which older versions ignore. Beside those, each shard still waits 1 s.

**Tests.** `Takeover.WaitsForAPausedGatewayOnlyOnceForAllItsSessions`.
