# A deletion needs the members, and a name is no identity

## Problem

Reads and writes ask no voter, so a committed deletion stops nothing by itself. The rule since 0.4.1 is that a command succeeds
once every majority of every shard has a member that stored the change. That rule had three exceptions, and each was a way to
serve deleted data:

| Exception | Its purpose | What it broke |
|---|---|---|
| Every replica's host refuses connections | Deleting a pool whose servers were stopped | The replicas returned, and served the deleted pool under its reused name. A firewall with `reject` passed for a stop, and an attached pool was deleted without `--force`. |
| The majority runs with empty disks | Deleting a lost pool | The former disks can return. |
| The majority is removed | The same | A removed server can run behind a partition. |

The first exception had even been accepted as unavoidable, because a stop and a firewall look the same. That proof only shows that
the two need the same answer. It rested on a test that required the deletion to succeed after a stop, and no promise requires that.

## Options

| Option | Result |
|---|---|
| Tell a stop from a firewall | Impossible: the servers receive the same packets. |
| Leases, after which a silent member stops serving | They put the manager and a clock on the I/O path. |
| Keep deleted data for a retention time | It lets the operator undo a mistake, but a stale majority still serves under a reused name. |
| No exception: the change stays unconfirmed until a member returns or `cluster recover` fences the servers | Chosen. It deletes 40 lines and a match on an error's text, and needs no timer. |

The cost is that deleting a pool whose servers are gone takes `server remove` and `cluster recover` before its name is free.
An unconfirmed volume deletion frees the name in the catalog, but the creation of its successor is then unconfirmed too.

## The check for attached clients

It had 16 bug entries, each of which closed one more way to miss a client. The last way cannot be closed: a gateway that is cut off
looks like one whose host is destroyed. The check is therefore documented as a convenience, and gets no further case. What makes
a deletion safe is that the members refuse the volume.

## Short export names

A client that reconnects with `POOL/VOLUME` can write to a later volume of that name, and NBD has no session identifier.

| Option | Result |
|---|---|
| Refuse a short name that was used before | It breaks a script that recreates a volume and fills it, which the manual promises. |
| Pin the name to a volume in the gateway | [Added later](bugs/deletion_guard/short-name-reaches-later-volume.md), per client and in the state directory. |
| Refuse all short names | It breaks every documented client of 0.4.1. |
| Show `POOL/VOLUME/ID` in every command and example, and refuse short names with `--require-volume-id` | Chosen. |

`NBD_OPT_LIST` returns the full names only with that flag, because programs compare the listed names with `POOL/VOLUME`.
