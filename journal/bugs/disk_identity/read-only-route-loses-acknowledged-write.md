# A gateway kept its read-only route, and an acknowledged write was lost

- **Found by:** a tester of the read-only resumption, before its release.
- **How it showed:** after `server confirm`, two gateways read alternately 600 times. Another replica then rebooted with an old
  disk. A write that it acknowledged was later replaced by an earlier one.
- **Cause:** only a search ended a read-only route, and reads that succeed start none. Each pair of handovers with an ordinary gateway
  took a generation. Only unverified members enforced the limit of read-only epochs, so half of the shard passed two levels unseen.
- **Fix:** a gateway proposes no read-only epoch beyond that limit, whatever its route. It also searches after a fence that finds the
  replica recovered.
- **Cost:** none.
- **Tests:** `ReadOnlyResumption.OutdatedRouteStopsAtTheLimitOfReadOnlyEpochs`, `GatewayLeavesItsReadOnlyRouteAfterAConfirmation`, and
  the script `read_only_route_loses_acknowledged_write`.
