# Large requests on a shared gateway

64 connections of eight pools send 32 MiB requests, four at a time, beside a pool with small requests. Figures are from
real processes on a shared host with a load average of 45 to 85, one run each, so small differences mean nothing. A
bystander on another gateway had a p99 of 10 to 20 ms in the last two rows.

| Change, cumulative | Bystander's p99 under writes, reads | MiB/s | Gateway memory |
|---|---|---|---|
| None (another probe) | 117 ms, 17 s | 1,495, 1,137 | 6,328 MiB |
| One memory limit; writes in parts | 1.4 s, 3.6 s | 743, 937 | 706 MiB |
| A window per pool that follows the queueing delay | 60 ms, 41 ms | 439, 913 | 814 MiB |
| Structured reads in parts; 16 MiB of parts per pool | 24 ms, 60 ms | 645, 2,234 | 255 MiB |

## Memory

Under the old limit per pool, a request above 2 MiB waited for other connections, so three clients that read no replies
stopped it for good.

| Option | Result |
|---|---|
| Close connections that read nothing | A paused guest is legitimate. |
| Drop unread replies and read them again | Cannot undo a reply that is partly sent. |
| Stream every read | A simple reply cannot report an error after its header. |
| **Run a request in parts when it does not fit** | No connection waits for another. |

The first guaranteed share was the limit divided by the connection count. Early connections kept their larger shares, and
a test with 30 held 39 MiB under a limit of 32. It is now a share of the free memory.

The process once peaked at 1,186 MiB with about 640 MiB accounted for, probably because each small piece keeps a
256 KiB receive block alive. Whole buffered reads with simple replies can still do that.

## Pacing

The eight pools were within their budgets, so pacing only the requests above the budget would not help.

| Signal | Verdict |
|---|---|
| None: a fixed window | Too large for a slow link, too small for slow disks. Not built. |
| The latency of small requests | A pool on slow disks would throttle all others. Not built. |
| **Pings on the same links** | Sees the gateway's loop, the link and the server's loop, and no disk. |

One window for all pools was rejected, because a pool without a quorum would fill it. On a simulated 1 Gbit/s link, the
bystander stays below 10 ms while large reads get over 80% of the link. One stream of 1 MiB requests at depth 16 had
489 and 332 MiB/s of writes with the window and 476 and 429 without; reads had 956 and 828 against 652 and 843.
Two simulated scenarios with a noisy tenant missed 0 and 5 windows with it, and 0 and 6 without.

## What remains

On an idle host the bystander's p99 is still 67 ms under writes and 39 ms under reads. A trace on the shared host showed
about 1 late request a second once the load runs, and hundreds in its first 0.7 s. fio then touches 8 GiB of buffers on 64
threads, so we suspected fio. Confining it to 8 cores gave p99s of 14 and 20 ms in one run, and 106 and 100 ms in the
next, which settles nothing. The gateway also receives 16 MiB per pool at once, into new pages, and no window paces that.
