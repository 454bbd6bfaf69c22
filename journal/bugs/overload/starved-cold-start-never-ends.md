# A cold start on starved processors does not end (open)

- **Found by:** a developer, in an attempt to reproduce [earlier collapses](../../overload.md). All figures are simulated.
- **How it showed:** `scale_benchmark --servers 900 --rack-size 41 --host-cores 1 --cold-start --no-rack-failure`. With one core
  per 133 servers, no pool had a manager after 190 s, with a raised `kColdStartTimeout`.
- **Cause:** heartbeats, member reports and Raft messages need about twice the processor time that exists. The heartbeats stay at 27,000
  a second whatever the timeouts are. Probably `handle_contact()` answers each late heartbeat with a new one. The model's queues have no
  limit and its links never close, so real processes may differ.
- **What failed:** sampling handshakes and late heartbeats, and reporting to one voter at a time. That raised the estimated round trip
  from 84 to 224 ms and cut the reports to a third, but no manager was elected in 400 s. With three cores, that build took 21 s.
- **Second failed attempt** (061fc0dd): no echo of heartbeats, and a backoff of the reports. Nothing recovered in 180 s.
- **Test:** none, because the run takes several minutes.

Two other collapses were tried again:

| Scenario | Result |
|---|---|
| [`busy_repair`](../../busy-repair.md), stalled 7% for 2 ms each, one seed | No collapse: no window is missed. With stalls of 10 ms for 10% to 20% of the time, a pool is still degraded when the run ends. |
| [`mixed_sizes`](../../stranded-resources.md), three seeds | A pool is still degraded for its p99 when the run ends. The collapse on real processes was not rerun, and is not diagnosed. |
