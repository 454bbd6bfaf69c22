# The dashboard misled in outages

Found by a tester who ran the product as a hosting provider. Each case has a browser test in `test_dashboard.py`.

| Symptom | Cause | Fix |
|---|---|---|
| Blocked writes showed as 0 IOPS and "idle" | Only completed requests had a latency. Also, a gateway with blocked writes reports every 100 ms, and the manager discarded reports under 200 ms, so even working reads showed as idle. | Requests that have been pending for 1 s count in the p99, and the manager combines short reports. |
| "State unknown" with most servers paused | The status failed unless a voter of the directory answered. With one left, it was steady and took 2.3 s (real processes). | The gateway queries the pools that it [listed last](../../status-cache.md). |
| "All servers are up" with none running | A failed request left the previous list on the page. The moves and the pools' reasons stayed too. | They become unknown. |
| "Healthy" and "Sufficient" with 7 of 9 servers dead | The badge judged only pools, and there was none. The headroom was also sufficient while every pool was unavailable. | The badge counts faulty servers, and the headroom names both cases. |
| A finished drain was on page 2 | A fixed order of states lets a large group hide any later one. | The rarest state comes first. |
| Rack names were cut to their common prefix | An ellipsis, also for pools. | Names wrap. Removing the common prefix was rejected, because it fails with two sites. |

The first fix of the blocked writes changed only the gateway, and the browser test still showed "idle"; that revealed the discarded reports.
Wrapped captions above the heat map moved the cells under the pointer, so they are below it.

**Left.** The first request to an idle pool can wait 5 s before it is reported. Without any voter of the directory, the command line, and a
gateway that has never listed the pools, report only the servers, after the directory's timeout.
