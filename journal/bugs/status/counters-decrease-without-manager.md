# Prometheus counters decreased without a manager

- **Found by:** an independent tester, on real processes.
- **How it showed:** a voter was cut off during 20 s of traffic, and returned while the others were down. The request
  counters fell. Prometheus takes that for a reset, and adds the whole value to `increase()`.
- **Cause:** `/metrics` exported the committed state of whichever voter answered. All five counters and the histogram come
  from that state.
- **Fix:** they are exported only from a manager that a majority of its voters has confirmed after the request arrived. It
  has applied every earlier commit. A gap in a series does not change `increase()`.
- **First fix:** any manager's counters were exported, to save a round of messages per pool. Pauses of 4 to 60 s and
  partitions did not break that: the manager stepped down first, by its clock or on its successor's queued messages. A
  suspended host has neither, and its deposed manager made the counters decrease (simulated).
- **Rejected:** a maximum kept in the gateway, which its restart would lose.
- **Left:** a group that is rebuilt from a minority continues from that minority's counters.
- **Tests:** `PrometheusCounters`, `Metrics.OnlyAConfirmedManagerProvidesCounters`.
