# Listing thousands of pools

## Problem

Only a pool's manager knows whether it is healthy, and no process holds the state of all pools. `pool list`,
`cluster status` and every Prometheus scrape must therefore reach 4,000 managers, within 1 to 3 s, and within 2 s while
some are silent.

## Options

Measured on real processes: 1,000 servers on one shared 32-core host with a load average of 50 to 140, so the times are
high and noisy. Each is the median of five runs of `cluster status`. The versions ran one after another, not
alternately. "TLS" is `--encrypt-local-links`, which costs what links between hosts do.

| Version | Pools | Plain | TLS | Healthy pools listed otherwise, with TLS |
|---|---:|---:|---:|---:|
| Ask all five voters, 1,024 pools at a time | 2,000 | 1,272 ms | 4,433 ms | 1,909 |
| Ask the manager first; window of 48 | 1,000 | 694 ms | 5,984 ms | 7 |
| **The same through relays, 32 pools each** | 1,000 | 258 ms | 1,201 ms | 0 |

The first version looked fine on loopback, where links are not encrypted. We had guessed 0.4 ms for a PSK handshake.
With OpenSSL 3.0 it took the caller about 4 ms of CPU on this host (0.75 s for 185 connections, 75% of it in
libcrypto). Worse than slow, the answer was wrong: queries reached their 900 ms timeout while they waited for the
caller's own CPU, and healthy pools were listed as unavailable.

A fixed small window avoids that, but then each silent manager occupies a slot for 900 ms. So a query leaves the window
after 100 ms and continues (`runtime/paced_queries.h`). Asking the manager first gains little in this fleet, where
almost every server manages a pool; with 18,000 servers it saves most connections.

What remains is one handshake per manager, an estimated 16 s for 4,000. Relays divide it: the caller makes 125, and
each relay 32, four at a time so that its block I/O is not delayed for long. Up to 128 pools are still queried directly.

Considered and not built:

- Managers push their status to the directory. One server would hold 4,000 links and take thousands of messages a
  second while nobody is looking.
- Counts of pool states in gossip. That would make the totals O(racks), but the lists and metrics need every pool.

## Pools whose voters are all silent

The first version looked for a member's copy of the layout for 300 ms. In the simulator it found none in eight of eight
seeds, because the search first waits for the silent voters. The directory entry now carries the target and the member
names. They cost a directory write per move, and an estimated 3 MB at 18,000 servers, so a fleet of over 720 servers
registers them only for pools with up to 16 members. Every value that nobody could report is `null`; it used to be 0.

## Listing all volumes

`volume list` looked each pool up in the directory again and fetched its confirmed layout, 1 KiB per shard. It now asks
for the statuses, through the relays, with a confirmation of the manager, and fetches a layout only where that is
missing. Measured on 100 server processes on a loaded host, five alternating runs, median (range) in ms:

| Pools | Layouts | Confirmed statuses | `pool list` |
|---|---|---|---|
| 100 | 43 (39-54) | 40 (39-46) | 41 (35-42) |
| 1,000 | 321 (255-322) | 124 (99-131) | 71 (70-77) |

The figure that prompted the change, 390 ms for 100 pools, came from running all processes on one core.
