# SLO evidence omits failed managers, long outages and stopped gateways

- **Found by:** its developer, who [recorded the limits](../../slo-evidence.md).
- **How it showed:** in simulation, 68 of 90 reads were counted across four manager failures, and 1,025 of 3,601 after
  an hour without a manager. A gateway that was down for 15 s missed no window.
- **Cause:** a gateway dropped a report once a manager had it in memory, or when 1,024 were queued. Nothing reported for
  a stopped gateway.
- **Fix:** the manager returns its term and the end of the committed windows. The gateway keeps later reports, and
  repeats them to a new term. A full queue merges its shortest adjacent reports. A gateway that closes its link under
  load, with attachments, misses each window until one of its volumes is attached again, or its attachments expire after
  30 s.
- **Left:** a longer absence, or that of an idle gateway, is not counted: the servers see the same whether its clients
  wait or have stopped with its host. Reports are still lost if the gateway and the manager fail together. Wall clocks
  that differ between managers shift the boundary of the repeated reports.
- **Cost:** about 15 reports per busy pool in a gateway. A new manager records no window for 7 s.
- **Test:** `SloGap`.
