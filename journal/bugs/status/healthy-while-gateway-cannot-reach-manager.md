# A pool stayed healthy while a gateway without a path to the manager failed its writes

- **Found by:** an independent tester, on real processes.
- **How it showed:** a gateway was cut off from three of six racks, among them the manager's. Its writes failed, the pool
  was `healthy`, and `pool slo` reported 100%.
- **Cause:** voters and members relayed only the attachments of a report, and the manager counted such a gateway as idle.
- **Fix:** after three direct attempts, the gateway asks one server to relay the whole report. That server returns the
  manager's receipt, and the manager treats both paths alike. It counts each report once, by its sequence number. Before,
  the health check counted a repeated report twice. The gateway keeps a relay that works.
- **Rejected:** adding the figures to the former relay, which returned no receipt. The gateway would have kept every report
  as undelivered, and the next manager would have counted them again. Also a relay as the first choice: only a direct link
  shows the manager whether a silent gateway is paused or dead.
- **Left:** a gateway that reaches no server of the pool is counted only once it does.
- **Test:** `TrafficRelay`.
