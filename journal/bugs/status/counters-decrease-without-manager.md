# Prometheus counters decreased without a manager

- **Found by:** an independent tester, on real processes.
- **How it showed:** a voter was cut off during 20 s of traffic, and returned while the others were down. The request
  counters fell. Prometheus takes that for a reset, and adds the whole value to `increase()`.
- **Cause:** `/metrics` exported the committed state of whichever voter answered. All five counters and the histogram come
  from that state.
- **Fix:** they are exported only from a manager that a majority of its voters has confirmed after the request arrived. It
  has applied every earlier commit. A gap in a series does not change `increase()`.
- **First fix:** any manager's counters were exported, to save a round of messages per pool. A deposed manager
  steps down by its own clock, which sufficed after pauses of 4 to 60 s and after partitions. If that clock stops, as on a
  suspended host, and then runs slowly, the manager answers first, and the counters decreased (simulated).
- **Rejected:** a maximum kept in the gateway, which its restart would lose.
- **Left:** a group that is rebuilt from a minority continues from that minority's counters.
- **Tests:** `PrometheusCounters`, `Metrics.OnlyAConfirmedManagerProvidesCounters`.
