# Writes failed on a saturated link with every server up

- **Found by:** the developers, in [a simulated scenario](../../jitter.md#hedges-on-a-saturated-link).
- **How it showed:** the prefill of `shared_links.json` at 250 Mbit/s got `EIO` in three of seven seeds.
- **Cause:** a hedge completes a write whose copy is still queued, so nothing slowed the tenant down to that link's rate. The
  gateway stopped sending only to a silent server, and this one kept answering old requests. Fences waited in the same queue,
  and timed out.
- **Fix:** the gateway also stops sending while a ping is unanswered for a second. A ping waits for no disk, so a slow disk
  does not count. The three seeds and two others then complete.
- **Cost:** the skipped replica catches up from the standby, so more requests are late just after such a load: up to 13% in the
  next second, against 1%.
- **Left:** servers that get 1 ms of processor time per second needed a [further fix](slow-link-amplifies-writes.md).
- **Test:** `SharedGateway.HedgedWritesDoNotAccumulateOnASlowLink`.
