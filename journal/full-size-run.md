# The main job at full size: where the time goes

## Question

One 32-core host cannot run the customer's fleet. With 225 real-size servers on a shared host, a rack failure took the p99 of affected pools from 20 ms to 1.5 s, and
no idle processor was left to tell the product's waiting from the host's. Only separate machines can answer:

1. Rehearsal, 1,500 servers on 15 machines: what does a request cost in processor time across a real network, and does a rack failure saturate a machine with 100 servers?
2. Full size, 18,000 servers on 180 machines: which phase is furthest from its limit, and is that computing, waiting or a long tail?

Three rehearsals answered the first question. They cannot show what grows with the fleet: the directory of 4,000 pools, gossip, status queries, the auctions after the loss of
400 servers, and the cold start. The full run uses 225 machines with 80 servers each, because a machine's tunnel saturates near 30,000 packets a second.

## The first full run

Real processes at adbef84 (`bench/fleet`): 18,000 servers with sparse, emulated disks of 1 to 3.1 TB at a fiftieth of their speed, 4,000 pools with 9 PB, 80% sold, 900 gateways and
encrypted links. The machines are shared 8-vCPU virtual machines whose speed differs by up to two times, and their network is a tunnel that runs on one of their cores. One run.
**The load collapsed the fleet: attainment was 0, with 191,954 I/O errors and 17,497 moves in untouched pools.** No read was wrong, and no server was overcommitted.

Processor shares are of the mean machine, until 90% had finished. *Sending* is all time outside our processes, mostly the tunnel. The disks are memory, so their time is only in the table of requests.

| Phase | Limit, and how it is counted | Half / 90% / last | Computing | Sending | Stolen | Waiting | Waiting for, and why the last were last |
|---|---|---|---|---|---|---|---|
| Start the processes | Not counted | 0.5 / 0.6 / 1.0 s | | | | | |
| Join, by server | 0.1 s: 15 doublings of gossip, at two round trips of 3 ms | 4 / 8 / 79 s | 4% | 5% | 2% | 89% | Until then, each `server list` showed 20 to 700 running servers as unknown. |
| Create 4,000 pools | 10 s: their processor time, on all cores | 36 / 41 / 57 s | 13% | 11% | 5% | 71% | Each machine creates 18 in turn. One pool took 47 s, after a timeout of its auction. |
| Create 5,844 volumes | 7 s: the same | 52 / 55 / 59 s | 4% | 8% | 4% | 83% | The manager of the 40 TB pool, which confirms each of its 1,125 volumes with about 800 members. |
| Attach, and write 450 GB | 18 s: 900 Mbit/s per machine, the best rate of a rehearsal | 68 / 90 / 120 s | 27% | 18% | 6% | 49% | The volumes of that pool (half after 47 s; other pools' after 8 and 27 s). The last three machines had 28% to 57% steal, against a median of 1%. 47 volumes got no load, because their prefill failed three times or we ended it. |
| 320,000 requests a second | 7,100 packets a second per machine, at 5 per request; the tunnel carries 29,000 | **Never on time** | 45% | 29% | 4% | 21% | The tunnel, which was saturated with **20 packets per offered request**. |
| Repair 400 servers | 0.4 s of copying, after a grace period of about 11 s | Not separable from the collapse | 44% | 29% | 4% | 22% | The same |

The cold start and the read-back were not run, to save the budget. `cluster status` took 1.9 s before the load and 13 s during it; `pool list` took 12 to 15 s, and `/metrics` 9 s.

| Mean ms of a write, before the rack failure | Gateway | Failover | Link | Server | Disk | Limit: echo and disk |
|---|---|---|---|---|---|---|
| Full size: typical | 718 | 940 | 1,101 | 7.7 | 6.2 | 3.7 on idle machines; the echo itself took 200 to 1,800 |
| Full size: slowest 1% | 8,264 | 7,853 | 1,271 | 9.1 | 6.0 | |
| Rehearsal, 1,770 requests a second per machine: typical | 0.07 | 0.12 | 11.3 | 0.26 | 0.89 | 8.4 |
| The same: slowest 1% | 99 | 129 | 275 | 1.3 | 1.4 | |
| Rehearsal, 590 requests a second per machine: typical | 0.01 | 0 | 3.05 | 0.15 | 0.73 | 3.3 |
| The same: slowest 1% | 5.8 | 10.8 | 42.7 | 0.3 | 1.1 | About 50 |

### Rehearsals on 15 machines

| Servers; requests a second | Result |
|---|---|
| 1,500; 26,500. Every machine had servers of all racks | One slow machine's tunnel fell 7 s behind and took majorities with it: 8,371 errors. That placement was our mistake. |
| 1,500; 26,500. One rack per machine | A machine with 30% steal fell behind, and later another: attainment 0.2, 1,314 errors and 1,809 moves in untouched pools. |
| 1,200; 8,900 | No error, 5 moves in untouched pools, attainment 0.94 with one slow machine of 15. Repairs ended after 13 / 17 / 26 s. |

A wrong guess: that a lower priority for our processes would protect the tunnel. It already had the higher one, and is limited by its single thread.

### What the table says

The machines were busy, and mostly with packets that carry no tenant data. Frames per machine and second, counted by a temporary patch:

| | Rehearsal, steady | Collapse |
|---|---|---|
| Offered requests | 1,770 | 1,425 |
| Writes, reads and probes | 4,500 | 3,400 |
| Releases that only carry a watermark | 2,260 | 700 |
| Pings of gateways and of links | 360 | 2,300 |
| Fences, seals, extent lists and config exchanges | 30 | 1,900 |
| Managers' updates, Raft messages and synchronizations | 240 | 1,200 |
| All packets, with replies and TCP's acknowledgments | 21,200 | 29,200 |

So there are two jobs: fewer packets for a healthy request, and no additional work as the reaction to a late answer. The second makes the overload permanent: by calculation, the full run's
steady load needs 17,000 packets a second. The trigger was probably the burst of reconnections and fences when all loads started.

## The second full run

Question: do [fewer packets](sparse-traffic.md) and [no amplification](congestion-collapse.md) end the collapse at full size? A rehearsal cannot tell, because the old code
also carried its baseline on 15 machines. The cold start and the read-back at full size are still unmeasured, too.

The same fleet and load on other machines, at 7a7407e with the overload changes of 5c335ed. One run. **It did not collapse, but attainment was 0.06 for bystanders and 0.03 for affected pools.**
I/O errors fell to 14, and moves in untouched pools to 5,392. 25% of the requests were late, including 1.9% that failed or that the load dropped at its limit of 1,024 in flight. All 5,843 loaded
volumes were read back after the cold start, with no wrong block. The prefill now ends after 75 s, which left one volume idle; it was retried 14 times after errors.

| Phase | Limit | Half / 90% / last | Computing | Sending | Stolen | Waiting | Waiting for, and why the last were last |
|---|---|---|---|---|---|---|---|
| Join, until all are listed | 0.1 s | 13 s | 16% | 11% | 2% | 71% | The first run waited until all were also `up` in one listing. |
| Create 4,000 pools | 9 s | 30 / 33 / 40 s | 14% | 12% | 2% | 71% | Creations in turn; the last machines had the largest pools, and no steal. |
| Create 5,844 volumes | 8 s | 67 / 71 / 72 s | 4% | 8% | 2% | 87% | The manager of the 40 TB pool. |
| Attach, and write 450 GB | 18 s | 25 / 34 / 76 s | 28% | 21% | 3% | 48% | The last three machines had 14% to 34% steal. |
| 324,000 requests a second | 10,700 packets a second, at the 7.5 per request that TCP needs | 16,800 packets a second | 27% | 24% | 4% | 45% | The tunnel. 20 machines, most with 8% to 39% steal, had 97% of the dropped requests. |
| Repair 400 servers, by pool | 11 s of grace and 0.4 s of copying | 40 / 94 / 111 s | 35% | 26% | 3% | 36% | This is each pool's last move, so moves off slow machines make the tail. The rack's 11 GB were mostly copied after 36 s. |
| Cold start until a read, by volume | 17 s: half of the processors for 34 s | 16 / 34 / 66 s | 30% | 20% | 4% | 46% | 400 handshakes a second per machine. The last machine had 36% steal; the two before it 4% and 7%. |

The limits of the creations and of the cold start count the processor time that today's code uses, so the hardware's own are lower.

| Mean ms of a write | Gateway | Failover | Link | Server | Disk | Limit: echo and disk |
|---|---|---|---|---|---|---|
| Before the failure: typical | 0.7 | 6.5 | 25 | 0.25 | 0.66 | 17 |
| Slowest 1% | 170 | 25 | 5,041 | 0.6 | 0.9 | Over 200 |
| During the failure: typical | 1.8 | 7.4 | 41 | 0.28 | 0.77 | 31 |
| Slowest 1% | 1,531 | 370 | 8,959 | 2.8 | 1.2 | Over 260 |

`cluster status` took 1.8 s before the failure and 3.3 s during it, `pool list` 2.1 and 3.4 s, and `/metrics` 2.5 and 3.1 s (once 9.8 s).

On 15 machines the same code carried 26,400 requests a second through the failure of 33 servers with attainment 0.96, no error and no move in an untouched pool. Its packets fell from 21,200 to
15,500 a second. The slowest machine had 21% steal there, and 30% in the earlier rehearsal, so the runs are not equal.

## The third full run

Questions that one host cannot answer:

1. A tenth of the fleet, 24 machines: do 20,000 volumes on 500 gateways attach within 60 s, with no error and no move? One host lacks the processors for their handshakes.
2. Rehearsal, 30 machines with 4 cores: a tunnel has one thread, so do twice as many machines of half the size shorten its queue?
3. Full size, with the changes for [slow hosts](slow-hosts.md): are untouched pools left alone, and how far is attainment from the echo's?

The mass attachment is in [its entry](mass-attachment.md). The rehearsal had 45 machines and 1,800 servers. Its echo had a median of 3.2 ms, against 4 on 15 machines with 8 cores, and
no untouched pool moved. So the full run used 450 machines with 4 cores, 40 servers and 2 gateways each: the same processors, and twice the tunnels.

One run, at 49334a0, with 1,350 volumes in the 40 TB pool. **Attainment was 0.82 for bystanders and 0.71 for affected pools.** No request under load returned an error, no block was wrong, and
untouched pools had 2 moves and 1 election. The load dropped 7,219 of 49 million requests at its limit of 1,024 in flight, and 8 prefills were repeated after errors.
The machines changed together with the code, so the gain in attainment cannot be credited to the code. It is probably mostly the tunnels': the echo's median fell from 16 to 3.3 ms.

| Phase | Limit | Half / 90% / last | Computing | Sending | Stolen | Waiting | Waiting for, and why the last were last |
|---|---|---|---|---|---|---|---|
| Join, until all are listed | 0.1 s | 16 s | 16% | 15% | 2% | 66% | Gossip and the operator's listings |
| Create 4,000 pools | 9 s | 20 / 25 / 45 s | 20% | 17% | 2% | 60% | Creations in turn |
| Create 6,069 volumes | 7 s | 43 / 49 / 51 s | 4% | 11% | 2% | 84% | The manager of the 40 TB pool: 27 volumes a second, up from 16 |
| Attach, and write the working sets | 18 s | 34 / 43 / 56 s | 26% | 24% | 5% | 44% | The busiest machine was 9% idle. |
| 325,000 requests a second | | 1% late | 23% | 31% | 2% | 45% | The tunnels of slow machines. The busiest was 12% idle. |
| Repair 400 servers, by pool | 20 s of grace and 0.4 s of copying | 30 / 34 / 46 s | 27% | 33% | 3% | 38% | 19,904 moves, 90% of whose pools had started their last one after 31 s |
| Cold start until a read, by volume | 17 s | 12 / 40 / 77 s | 29% | 25% | 6% | 39% | 176 handshakes a second per machine, and 3,351 elections |

| Mean ms of a write | Gateway | Failover | Link | Server | Disk | Limit: echo and disk |
|---|---|---|---|---|---|---|
| Before the failure: typical | 0.01 | 0.02 | 4.4 | 0.27 | 0.91 | 4.2 |
| Slowest 1% | 53 | 2.8 | 271 | 0.5 | 0.9 | Over 55 |
| During the failure: typical | 0.02 | 0.05 | 5.1 | 0.29 | 1.0 | 4.3 |
| Slowest 1% | 108 | 14 | 479 | 4.7 | 3.5 | Over 60 |

| Window | Late requests: bystanders; affected pools | p99 of bystanders; of the echo |
|---|---|---|
| The five before the failure | 0.9% to 1.2%; 1.1% to 1.6% | 72 to 93 ms; 46 to 60 ms |
| The failure itself | 1.4%; 2.0% | 110 ms; 60 ms |
| The start of the moves | **9.4%; 16%** | **809 ms**; 85 ms |
| The four after the repair | 0.4% to 0.8%; 0.9% to 1.5% | 55 to 66 ms; 33 to 43 ms |

[Spreading the starts](busy-links-and-repair-bursts.md) was in this run and not in the rehearsal, whose worst window had 11% and 23%. It was not enough: the wait for a large fleet's queues hid the
stagger of each pool's shards, and 1.5 s is too short for 20,000 moves. Both now come after that wait. A second rehearsal started the pools over 21.5 s, on worse machines:

| 1,800 servers, one run each | Late requests of bystanders: before the failure; worst window | Their median in that window | Echo's p99 | Last move, after the failure |
|---|---|---|---|---|
| No spread | 0.4% to 1.8%; 11.5% | 17.9 ms | 20 to 66 ms | 38 s |
| Over 21.5 s | 3.1% to 3.9%; 5.5% | 6.9 ms | 85 to 312 ms | 69 s |

Their attainment was 0.82 and 0.85. That spread also delayed the repair of a single server beyond the 15 s (killed) and 30 s (silent) that `LargeFleet.RepairsAKilledServerSoonerThanASilentOne`
requires, because a pool cannot tell one failure from a rack's. **The release uses 7.5 s, which has not run on a fleet.**

## The fourth full run

Questions that one host cannot answer, because its processors and not the product limit it from 1,000 servers on:

1. Rehearsal, 1,800 servers on 45 machines: do the cheaper and paced moves leave the window of the repair as good as the others, and does the harness work with churn?
2. Full size: with 20,000 moves, is every window within 1.5 times the lateness before the failure, are untouched pools left alone, and does a cold start end within 60 s? Where does the system break now?

The rehearsal ran a test build of 0dc3ea15. It scored 0.998 for bystanders and 0.999 for affected pools. No request was late before the failure, 0.004% in the worst window of the repair, and 0.34% when the rack returned,
beside an echo whose p99.9 was then 42 ms. The repair ended 39 s after the pause, and the cold start after 8 / 14 / 49 s. Five moves of untouched pools went to the added server.

The full run was at 4601a66c, on 450 machines with 4 cores. A server is killed at the start, a rack of 400 is paused from second 40 to 170, and a server drains and another arrives at second 60. One run.
**The window of the moves is gone. Attainment was 0.93 for bystanders and 0.81 for affected pools,** after 0.82 and 0.71, on worse machines: the echo's p99 was 65 to 120 ms instead of 30 to 85, and 20 machines had 25% to 53% steal.
No block was wrong, and no server was overcommitted.

| Windows | Late requests: bystanders; affected pools | p99 of bystanders; of the echo |
|---|---|---|
| The four before the failure | 1.3% to 1.7%; 1.0% to 1.8% | 93 to 185 ms; 101 to 120 ms |
| The failure itself | 1.4%; 1.9% | 110 ms; 101 ms |
| The twelve of the repair | 0.8% to 1.4%; 0.4% to 1.5% (before: **9.4%; 16%**) | 66 to 131 ms; 66 to 101 ms |
| The rack's return | 1.9%; 1.2% | 220 ms; 101 ms |

The worst window has 1.33 times the mean lateness before the failure for bystanders, and 1.44 times for affected pools.

| Phase | Limit | Half / 90% / last | Computing | Sending | Stolen | Waiting | Waiting for, and why the last were last |
|---|---|---|---|---|---|---|---|
| Join, until all are listed | 0.1 s | 16 s | 10% | 11% | 5% | 75% | Gossip and the operator's listings |
| Create 4,000 pools | 9 s | 21 / 26 / 46 s | 15% | 13% | 5% | 67% | Creations in turn. Two timed out. |
| Create the volumes | 7 s | 89 / 95 / 99 s | 3% | 8% | 3% | 87% | The 40 TB pool, 790 of whose attempts timed out or found no manager. |
| Attach, and write the working sets | 18 s | 67 / 76 / 77 s | 16% | 17% | 5% | 61% | That pool had 172 of the 180 attempts that failed or that our timeout ended. |
| 323,000 requests a second | | 1.4% late | 16% | 25% | 6% | 52% | The tunnels of slow machines. The busiest was 3% idle. |
| Repair 400 servers, by pool | 20 s of grace and 0.4 s of copying | 86 / 113 / 154 s | 18% | 25% | 6% | 51% | Their turns, for 19,786 moves. The last had lost their majority. |
| Cold start until a read, by volume | 17 s | 9 / 43 / 70 s | 19% | 18% | 5% | 58% | Not diagnosed. 124 handshakes a second per machine, and 3,392 elections. |

| Mean ms of a write | Gateway | Failover | Link | Server | Disk | Limit: echo and disk |
|---|---|---|---|---|---|---|
| Before the failure: typical | 0.01 | 0 | 3.6 | 0.16 | 0.8 | 3.7 |
| Slowest 1% | 72 | 7 | 514 | 1.4 | 1.5 | Over 100 |
| During the failure: typical | 0.01 | 0 | 3.5 | 0.15 | 0.8 | 3.6 |
| Slowest 1% | 211 | 112 | 574 | 24 | 3.6 | Over 90 |

**Where it breaks now.** One machine of another rack was in effect down too: 41% of its echoes took over a second.

- Shards with replicas there and in the paused rack had no majority. Up to 22 pools were unavailable, 925 requests failed, and the longest took 104 s. The status named those servers for the widest pool; we did not trace each error.
  The load also dropped 42,800 of 61 million requests at its queue limit, nearly all on three machines.
- Untouched pools had 229 moves and 5 elections. By each pool's last event, 178 moves left that machine, 9 left two other slow ones, and most of the rest went to the added server.
- **The repair takes 86 s instead of 30 s although half of the processors are idle.** [The pacing](config-pacing.md) compares the median round trip with 1.5 ms, and this network has 3 ms without any queue. So it chose nearly its widest
  spread. A shorter one would probably keep the lateness, but that needs another run. While a shard waited for its turn, the status said that it waited for the grace period.
- **A wide pool waits for its slowest voter or manager.** 630 of the 40 TB pool's timed-out creations named one machine, whose median echo was 110 ms. Its manager changed at least twice.

A test of the scripts on 6 machines lost a sixth of its 240 servers at once. Its processors were then 84% busy, and 5% to 23% of the requests were late, so the pacing does not protect a small fleet of slow machines.

## What stands in the way

1. **These machines cannot show the target.** The bare echo's p99 was 65 to 120 ms, and the pools' targets are 50 and 100 ms. A typical write is within 1 ms of the echo and the disk. Our p99 is
   about 1.1 times the echo's. Half of the busy time is the tunnel's, and [tenant traffic](sparse-traffic.md) is near the packets that TCP needs.
2. **The spread of a rack's moves follows the round trip, not its queue.** It costs a minute of redundancy on a slow but idle network.
3. **A cold start is limited by handshakes and elections on slow machines.** 90% of the volumes serve after 43 s, and the last after 70 s.
4. **One manager creates 27 volumes a second** in a pool on 800 servers, seven times below the limit.

Of the 580 datagrams a second that a machine of the second run sent under load, 400 were the echo probe's. We first took them for gossip.
