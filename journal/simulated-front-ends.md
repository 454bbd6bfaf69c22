# NBD clients in the simulator

## Problem

26 of the 365 bugs of 0.4.1 were in the handling of connections, and several of them let a closed connection's write replace an
acknowledged one. The simulator called volumes directly, so only hand-written sequences covered that code.

## Decision

In two of seven seeds, gateways run the production NBD server with real TLS on simulated streams. The workload and the checks see
only `FrontEndConnection`, so another protocol adds one class. Direct tenants run in the same seeds, because their requests are
cheaper and have tighter bounds. A seed took about 0.4 s of CPU time on average, and one of the focus `connections` 0.55 s.

The simulated sockets needed three corrections. A Unix socket had a latency and could be partitioned, although the server relies on
an exact close. A socket could not shut down its sending side. And an idle socket never noticed a peer without power, so a manager
kept that gateway's attachments for good, which TCP keepalive prevents.

## Judging an unanswered write

It must precede later writes and the reads of later connections, but is concurrent with the reads of earlier connections. No
interval says that.

| Option | Result |
|---|---|
| End it at the close | Rejects the permitted reads of earlier connections. |
| End it when its first successor ends | Accepts the very bug: the write may then follow that successor. |
| Add precedence to the search | Its reduction "linearize a read as soon as it matches" would no longer hold. Not built. |
| End it before its first successor starts, and widen the requests in between | Sound, but 4 of 2,000 seeds were undecided after 2 million states. |
| Search for a time that separates it from its successors | Exact for each write. Chosen. |

The worst of 2,000 seeds first exceeded 120 s. Skipping the excerpts of rejected times gave 83 s, and a binary search for the first
possible time 9 s.

## What it found

- [A write before a late `NBD_CMD_DISC`](bugs/closed_connections/late-disconnect-overtaken-by-read.md), in 6 of the first 200 seeds.
- `RecentWriters` compared the addresses of destroyed connections, so a replay could differ. It now compares identifiers.

Seven planted bugs in the NBD server are each caught within 100 seeds of the focus. One was missed at first: a request that started
at the instant of the previous reply counted as concurrent with it. An eighth, which reports a split write as successful although
a part has failed, was not caught in 400 seeds and was dropped. Few clients wait 25 s for an error; `FailedPartNeverLooksLikeSuccess`
covers it.
