# Links as a third resource

## Problem

In `links_250.json`, tenants use half of each rack's 250 Mbit/s link, and one rack of twelve falls silent. 283 of 360 windows were missed (simulated), and 1% of the
requests were late before the fault. The real `shared_links` scored 0.17 at that rate. Admission did not know links at all.

## Design

- **Order in user space.** A DSCP class or socket priority needs a queue discipline that honours it, and `tc tbf` has one FIFO. Neither was built.
- **One idle time per direction in shared memory,** because a host has a process per disk and a gateway thread per core group. The tolerated backlog rises as a
  deadline approaches, which orders the processes without a shared queue. A stopped process holds nothing.
- **Transfers wait before they become frames.** A queue of frames per connection would put a strict request behind every bulk frame to the same server.
- **Each server sells a fixed part of its link,** in proportion to its IOPS, so its ledger still decides alone. The sellable 70% is a choice: only loads of 50% to 67% were run.

## What each change gains (simulated)

`links_250` with half its data for 30 s, one seed. A few windows are noise. Commit 6b845f69 has the switches.

| Variant | Missed of 216 | Late before the fault | Late in its window | Longest | Redundant after |
|---|---|---|---|---|---|
| **Final** | 0; seed 2: 2 | 0.009% | 0.05% | 37 ms | 11 s |
| The hedge delay ignores the backlog | 6 | 0.007% | 0.17% | 47 ms | 11 s |
| Final, and no hedge at all above a backlog of a fifth of the p99 (the base of the rows below) | 1; seed 2: 1 | 0% | 0.12% | 65 ms | 11 s |
| No deadline order, no pieces | 0 | 0.015% | 0.21% | 65 ms | 12 s |
| No pieces, incoming fraction 0.75 | 6 | 0.001% | 0.16% | 74 ms | 12 s |
| Repair does not wait for the outgoing link | 23 | 0% | 0.9% | 107 ms | 11 s |
| Repair does not wait for the incoming link | 54 | 0% | 3.0% | 283 ms | 12 s |

The whole scenario then missed 0 of 360 windows with each of two seeds. The longest request fell from 558 to 35 ms, and the repair took 14 s instead of over 40.
Four generated scenarios with known link queues missed 2 of 260 windows with a declared rate and 4 without.

**Wrong guess: the outgoing link is enough.** That removed the misses before the fault, and left 43 of 216. A trace showed queues of up to 37 ms on *incoming* links,
of which repair took 30% to 50% before its delay-based pacer reacted. Incoming fractions of 0.65, 0.75 and 0.85 missed equally few windows, and repaired in 19.5, 12 and 10 s.

**Wrong guess: suppress hedges on a busy link.** It gained nothing over a longer delay, and was removed.

**Deadline order gains least.** The link model, like the test's `tbf`, passes a burst of 128 KiB at once, which hides most of a 64 KiB write's copies.

## Processor time

Instructions of a simulated run of 20,000 requests, by Cachegrind: 2,796 million before and 2,798 million after, without a declared rate. Declaring 25 Gbit/s adds 0.4%.

## Real processes: the target is not measured

The only host had a load average of 70 to 190, and the runs shared four of its cores. There `shared_links` scored 0 before the change, with requests of 88 s. Smaller runs
on six racks, one each, are limited by the processors too:

| Late percentage by window | Declared | Not declared |
|---|---|---|
| 250 Mbit/s, first version | 99.9, 99.9, 96, 100 | 12, 26, 48, 81 |
| 250 Mbit/s, with the fix below | 96, 100, 79, 89 | |
| 50 Mbit/s, a fifth of the load, five times the p99, first version | 0, 7.4, 2.0 | 0.2, 17, 1.1 |
| 250 Mbit/s, four racks, 400 writes of 16 KiB a second each, no fault, with the fix | 1.3, 0.01, 1.7 | 2.2, 1.3, 0.06 |

The two runs of each of the last two rows were simultaneous, and had equal attainments: 0.19 and 0.42. **The first row led to a defect.** A thread that gets a processor every 10 ms could queue only 1 to 4 ms of data each time, and so
left the link idle: it used 11% of it in a directed test. The tolerated backlog now grows by the thread's timer lateness, which gives over 80%. The second row is still worse
than the undeclared run, which ran at another time. **Whether a declared rate harms a host without spare processor time is open.**

## What remains

Read replies have no class, so reads above the budget are limited only by the gateway's delay-based window. A rack's uplink is sold, but not ordered. Without a declared
rate nothing changes.
