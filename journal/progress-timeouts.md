# Timeouts follow progress

## Problem

A request had 25 s, but the calls of its fence had 0.1 to 2 s, a seal 2 s, and a step of the settlement 10 s. Each had its own extension for an overload, which
needed a series of late replies. On a disk with 3 s per write, every seal timed out and restarted the takeover. On a slow downlink, repeated reads gave no latency sample, so no extension applied.

## Options

| Option | Assessment |
|---|---|
| Any reply is progress | A stalled disk answers probes and pings from memory, so its requests would not fail. Not built. |
| Only replies to this request are progress | A request behind a long queue gets none. Not built. |
| **A reply that took 1 s or more is progress for 25 s** | Chosen. It shows a backlog that advances. A request that fast replies cannot complete still fails after 25 s. |

Fences and seals keep their calls to slow members open, and ask the others again every 250 ms. A data reply behind an unanswered ping counts as late, as in the attempt adb29ad6.
The limit of 10 minutes stays, because another pool's backlog may hide a request that can never complete.

## Results

| Case | Before | After |
|---|---|---|
| Takeover on a disk with 3 s per request, simulated | Fails | Succeeds |
| `nbdcopy` of 96 MiB at 10 Mbit/s, one run on real processes | `EIO` | 186 s |
| Each server runs for 1 ms in 6 s, simulated | Fails | 2 of 11 intervals from 5 to 12 s fail, and 15 and 20 s do |

The link would allow the copy in 85 s, but it carried 233 MB, probably because reads are hedged. We have not diagnosed the last row; links close after 3 s of
silence, which is the likely cause. Paths that drop large packets were not tried.
