# Prometheus counters decreased without a manager

- **Found by:** an independent tester, on real processes.
- **How it showed:** a voter was cut off during 20 s of traffic, and returned while the others were down. The request
  counters fell. Prometheus takes that for a reset, and adds the whole value to `increase()`.
- **Cause:** `/metrics` exported the committed state of whichever voter answered. All five counters and the histogram come
  from that state.
- **Fix:** they are exported only from a manager, which has applied every earlier commit before it starts. A gap in a series
  does not change `increase()`.
- **Rejected:** a maximum kept in the gateway, which its restart would lose. Also a confirmation of the manager by its
  voters, which costs a round of messages per pool and scrape.
- **Left:** a replaced manager that has not yet stepped down could answer first; the test with a paused manager does not
  provoke that. A group that is rebuilt from a minority continues from that minority's counters.
- **Tests:** `PrometheusCounters`, `Metrics.OnlyAManagerProvidesCounters`.
