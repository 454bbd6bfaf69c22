# Causes of late requests, and usage per volume

## Problem

A missed window said only what else had happened in it, such as a move or a silent server. Finding the cause took a trace of each
request in the simulator. Billing had counts per pool only.

## Stages and causes

Each reply carries three 32-bit times: server queue, store and device. The gateway follows the reply that completes the quorum, and
gives the rest of the round trip to the link. No clocks are compared.

| Question | Options | Choice |
|---|---|---|
| Store or device | Pass a timer through the store; or take the latency of the device operation that completed last | The second. It needs no change in the store. Concurrent completions can swap two operations' latencies. |
| A paused gateway looks like a slow link | Kernel receive timestamps; or the lateness of the request's own hedge timer | The second. A stall before that timer's deadline still counts as link. |
| What to name | Tuples of server, gateway and volume; or the most frequent of each | The second. One slow server behind 12 gateways and 100 volumes would be 1,200 tuples, each rare. |

A first version named only the members that were silent when the report arrived. A write that waits for a quorum completes when the
server has returned, so it named none. The manager now also uses the grants that gateways reported as blocking.

Simulated, with links of 1 ms each way and devices of 3 ms, the mean stages are 2 ms and 3 ms within 0.1 ms. All five causes are
injected in the simulator, and all but the store on real processes. The cost per request is not measured; by inspection it is three
clock reads on a server, and additions and one hash lookup on a gateway.

Limits: the link includes each process's wait for a CPU, and a store's own device work appears as `device_queue`.

## Usage

| Option | Why not |
|---|---|
| Add the volumes to the traffic reports and their SLO windows | A new manager removes repeated reports by wall-clock time, which is not exact. A gateway keeps up to 1,024 reports. |
| Count on the members | Hedges, retries and copies multiply the requests, and the counts would have to move with the replicas. |
| **Numbered batches, repeated until the pool's state has them** | Chosen. It costs one commit per session every 10 s, shared within 200 ms. |

Simulated, the counts equal the tenants' after 20 crashes and partitions of the manager that follow its commits, in 4 seeds. On real
processes they equal fio's across a killed manager and a stopped gateway. Two first guesses were wrong:

- One call of a volume is not one request. The front ends split large requests under memory pressure, so they now join the parts.
- An idle gateway reports every 5 s, which recorded 1,000 volumes in 10 s. With due batches it now reports every second, and 20,000
  active volumes of one session are recorded within a minute, across a change of the manager (simulated).

Used bytes are not reported at all. The command asks one current replica of each shard, so they cost nothing in the background.
