# A TLS client with a round trip over 1 s starves beside a second gateway

- **Found by:** the developer of [an earlier fix](tls-write-starves-beside-reader.md), by reading the code.
- **How it showed:** in simulation, a write with a round trip of 1.2 s did not complete while another gateway read the
  shard.
- **Cause:** a write needs a proof after each fence that its client is still connected, and the other gateway took the
  shard after 1 s.
- **Fix:** after a late proof, the write's gateway keeps renewing its turn while it waits for the next one, for up to 8
  s. Other gateways do not fence without the turn. Only fairness depends on it, and it expires 300 ms after its holder
  stops.
- **Rejected:** a longer handover timeout would delay every takeover from a dead gateway.
- **Cost:** other requests to that volume's shard wait for one round trip of the slow client, or 8 s if it falls silent
  just then. After a second late proof, that limit is 20 s. Two such clients on two gateways can fail a third gateway's requests.
- **Left open:** round trips above 20 s still starve, and above 2 s with servers of 0.4.0. Above 25 s we argued that there is no fix. Another
  gateway's read must then be answered between each probe and its acknowledgment. The reader may be the same client, which has
  acknowledged the probe, closed its socket and reconnected; then the write must not take effect. Or it is another client, and
  the write must complete. The gateways see the same in both histories.
- **Test:** `DistantClient`, `VeryDistantClient` and `KnownIssueOfDistantClient`, with a modelled client connection.

An independent review accepted the argument only for readers that keep opening new connections. A read on an earlier connection is
[concurrent with the write](../../../docs/clients.md#writes-of-a-closed-connection), so the starvation beside one such reader, as in the test, is not proven.
