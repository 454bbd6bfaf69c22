# Late requests when a repair starts

## Problem

`rack_failure` failed its gate of 0.998 in about one run of three, even without CPU steal. Simulated, its worst window had 0.1%
late requests against the allowed 1%, so the cause had to be something that the simulation lacks.

All figures below are measured, with the reference runner on 32 vCPUs and tmpfs. Steal is summed over all of them.

## Diagnosis

Six runs of the first 50 s sampled the host once a second. Every missed window was the one in which the repair started. For about
a second the host went from 15 to 23-25 busy cores: the repair used the idle time of 88 devices at once, in pieces of 16 to 48 KiB.
A profile gave the managers and bids about 3 CPU seconds, and showed no long stall of an event loop.

Each move also changes a shard's config two or three times. With a dead member, the gateway then fences, rewrites the writes in
flight and stores a seal before it admits requests. That takes 5 to 30 ms in simulation, and longer on a busy host.

## A bug that the simulation hid

The device meter never reset its sum of excess latency. Real operations are always a little late, so after seconds every device
counted as saturated and delayed small writes to batch them. The fix lowered the write p99 of `steady`'s 10 ms pools from 2.9 to
2.2 ms and from 5.7 to 4.7 ms, in two runs side by side.

| 50 s of `rack_failure` | Attainment | Worst window, late requests | Steal, s |
|---|---|---|---|
| 0.2.0 | 0.9931, 1.0, 0.9977 | 1.7%, 0.18%, 1.1% | 70, 2, 5 |
| 752113e, which has that fix among others | 1.0, 1.0, 1.0 | 0.70%, 0.18%, 0.27% | 3, 3, 18 |

## Options for the remaining peak

| Option | Result | Decision |
|---|---|---|
| A scheduler slice of 200 µs (`sched_setattr`, not committed) | `steady` on three cores beside three busy loops: write p99 5.7 ms against 10.7. On two cores beside one: 22.6 and 18.6 against 11.1 and 13.4 | No consistent gain |
| A fixed slow start of every repair | Not measured. It would also delay repairs on hosts with idle processors | No |
| No seal when a gateway renews its own epoch | Not tried. It changes a safety rule | No |
| **A fifth of the device time for repair while timers are over 250 µs late** | Below | Chosen |

Three alternating pairs of 20 s runs:

| | Without | With |
|---|---|---|
| Steal, s | 21, 2, 4 | 30, 1, 2 |
| Attainment | 0.943, 1.0, 1.0 | 1.0, 1.0, 1.0 |
| Late requests of the largest pool in the repair's window | 4.2%, 0.13%, 0.43% | 0.48%, 0.06%, 0.28% |
| Longest request, ms | 229, 25, 41 | 32, 24, 23 |
| Healthy after the fault, s | not within 14, 8.0, 10.3 | 10.3, 8.0, 12.5 |

The ranges overlap, and the peak fell only from 26-28 to 25-26 cores. The rule costs up to 2 s of repair time here, and at most a
factor of five on a host that is always contended. We accepted that because attainment is the main number. An earlier comparison had
up to 50% steal, and decided nothing.

With both changes the whole scenario met every window in three runs. Version 0.2.0, alternating with it, had 0.9962, 1.0 and 1.0.
