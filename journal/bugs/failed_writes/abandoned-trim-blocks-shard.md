# An abandoned trim stopped its shard for 32 s

**Found by** an independent tester.

**Symptom.** A trim of 1 GiB reached one replica before a power loss. When that replica returned, reads failed with
every server up.

**Cause.** The settlement overwrote every void range before it admitted a request, and stored the holes as data.

**Fix.** That cleanup is optional, so each fence starts steps of it for 200 ms, and the seal stays until it is complete.
Holes are stored as tombstones.

**Cost.** The cleanup of a large range takes about ten times as long, with a fence every 2 s.

**Tests.** `SettlementTest.AbandonedTrimIsOverwrittenInShortStepsAndKeepsTheHoles`.
