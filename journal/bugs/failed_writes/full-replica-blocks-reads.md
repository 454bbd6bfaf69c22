# One refused write made a shard with a full replica unreadable

**Found by** an independent tester.

**Symptom.** With one of three replicas dead and another full, a write failed, and then every read of its shard failed.

**Cause.** An epoch served nothing until each block of the tail was on a majority again. The full replica refused that.

**Fix.** The owner defers a block that it cannot store, and seals it as incomplete
([failed-writes.md](../../../docs/internals/replication.md#deferred-blocks)). A failed rewrite ends its epoch, so the next
epoch does the sealing. The owner leaves the writes that it has committed itself out of the seal, because a refused
write holds the watermark below them.

| Option | Result |
|---|---|
| Seal the block as void | Loses data: the absent member may have completed its quorum. |
| Store it as zeros or as lost | Supersedes the absent member's intact copy. |
| Keep the watermark below it | The tail grows with each write. Used only if the seal itself does not fit, and then without writes. |
| **Seal it as incomplete** | Needs no new field, and version 0.4.0 already judges such versions correctly. |

One settlement can now add several seals. A seal therefore no longer raises the watermark, which travels without it.

**Cost.** Reads of a deferred block wait for space or for the absent member. Each attempt to store it pauses the shard
for 500 ms, with 1 s between attempts. A shortage defers the whole tail; a read then stores its own block again. No
change of format or protocol.

**Tests.** `DeferredWrite.*`, `SettlementTest.WriteThatAFull*`, `SettlementTest.NoRequestIsServedUntilTheSealFitsOrIsNotNeeded`.
