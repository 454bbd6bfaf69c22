# SLO windows, stalls and attachments

## Where windows are kept

Counters in each gateway would need a scrape of every hypervisor, and cannot judge a pool that has several gateways. A
manager's memory is lost in exactly the failures that cause misses. So the manager commits each 10 s window that had
traffic: at most 400 small commits a second for 4,000 pools. Only committed totals are exported, so a counter does not
fall at an election. A manager that dies loses the reports of up to about 15 s.

The history has at most 96 periods. The adjacent pair that is shortest for its age is merged, and pairs that mix met and
missed windows last. After a month with 26 misses, no period is longer than a third of its age.

Reports used to be dropped without a manager, so an outage left no trace. A gateway now keeps up to 1,024, and the manager
discards repeats by sequence number. Nothing completes while requests wait, so a late request also marks the windows
through which it waited. A simulated outage of 100 s records 9 to 11 missed windows.

## A stalled gateway

Requests that wait in a socket have no measured latency, so a stall of 20 s made only the few requests in progress late.
The gateway now notices that its report timer was late, and counts its previous rate times the stall as late. On real
processes, a stop of 20 s gave 1,725 late requests and 2 missed windows. During the stall, the manager sees a gateway that
had traffic, is silent, and still has an open link. A killed gateway closes its link, and does not degrade the pool. A
stall of an idle gateway, and the time in which a gateway is down, are not counted.
A [later fix](bugs/status/slo-evidence-gaps.md) counts that time, and the reports that a manager or the queue lost.

## Attachments

Committing each attachment would make attaching depend on a manager. They travel in the traffic reports instead: at once
when a volume gains its first or loses its last connection, and every 5 s. A new manager waits 7 s before it deletes
without `--force`. This guards against mistakes only: a gateway that cannot reach the manager for 30 s is forgotten.
A [later fix](bugs/deletion_guard/delete-guard-after-manager-change.md) commits and relays them.

## How many pools fit

The gossiped totals lack the latency limit, so the estimate takes bids from up to 512 servers, applies the market's limits
to each, and allows one copy per rack. In simulation it is within 10% of the number of successful creations when capacity,
IOPS or a p99 of 2 ms is the constraint.
