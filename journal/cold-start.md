# Clients that arrive before the first election

## Problem

A test kills every process, restarts them and attaches at once. Occasionally the gateway answered that the export does
not exist. With eight clusters of six servers on three cores, 1 of 113 restarts showed it (measured on real processes).
The refusal took 20 ms, and `volume list` showed the volume directly afterwards, so it was a wrong answer and not a
timeout.

A member saves its copy of the layout 500 ms after a change. A restarted voter applies the end of its log only after an
election. Both answer without a manager, so that gateways can attach when the pool has no quorum, and the gateway took
such an answer as final. By the code, the same cause could return a volume's old size, open a deleted volume, accept a
revoked credential, and omit a new pool or volume from a listing.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| `cluster up` waits for every manager | Hides the bug from the test. After a power loss, hosts start in any order. |
| Retry when the volume is missing | Leaves the old size, the deleted volume and the revoked credential. |
| Members save the layout before a change is acknowledged | A silent member blocks every change, and an old disk is still stale. |
| Always require a manager | Gives up attaching without a quorum. |
| Wait for a confirmed manager, then fall back | Chosen. |

## Design

The manager confirms its leadership with a majority before it answers, which costs one round trip per attachment. Without
that confirmation the client polls. It accepts the last known layout after 2 s, provided that the layout has the volume
and comes from a server that has run for 15 s. Otherwise it reports the pool as unavailable. A directory voter's listing
counts only if the voter has caught up since its start.

The cost: without a quorum, each lookup of an attachment takes 2 s, and an attachment over TLS to a gateway with several
threads makes three. The limit: if the quorum has not returned 15 s after a power loss, the last known layout may lack
the changes of the last second.

## What else failed

- One seed of the new simulated test `ColdStart.ChangeWaitsForTheManager` timed out. `LeaderClient` never polled a
  voter again that had refused its first call, and so missed its election.
- The first version of the listing rule examined only the first voter that answered. One restarted voter then made
  `pool list` fail for as long as the directory had no leader. The history test found it.
