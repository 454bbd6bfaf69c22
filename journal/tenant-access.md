# A socket and a token per pool

## Problem
In a trial as a hosting provider, `nbdinfo --list` on QEMU's socket named every tenant's volumes, and the only API token administered the whole cluster.

## Sockets
| Option | Result |
|---|---|
| The operator names the pools of each gateway | Needs a restart, or a further control protocol, for each tenant. |
| A directory per pool, whose mode decides | Survives restarts with its owner, but a later pool of the same name inherits that owner if the gateway was down in between. |
| **`POOL.sock` for every listed pool** | Chosen. The owner follows from `--pool-group-prefix`, so no state is stored. |

The gateway lists the pools every 1 s + 5 ms per pool, which bounds its load on the directory at 200 entries a second. A listing may be stale, so only a lookup removes a socket. The connections use the filter that TLS credentials already had, which compares the pool's ID.

## Tokens
A token is `NAME~POOL_ID~MAC`, so it needs no stored record. In exchange it cannot be revoked by itself.

A check of the ID before the handler would race with a recreation of the pool, because handlers look the name up again. The handler instead gets a copy of the `AdminClient` whose two lookup functions refuse every other ID. Routes are refused unless `admin/pool_scope.cc` lists them; a test calls every documented operation with a token of one pool.

## A report that was no bug
"A credential for one volume reads all snapshots of its pool." It does, but there is no such credential: in `credential issue POOL/LABEL`, the label names a client, and only looks like a volume. The help now says so.
