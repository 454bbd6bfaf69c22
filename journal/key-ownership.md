# Which cluster may destroy keys

## Problem

A cluster that is restored from copies of its disks has the same cluster, pool and volume IDs as its original. It needs the
original's key service in order to read anything, and its gateways then destroyed the key of each volume that was deleted in
the copy. The original need not be running, so the copy must find out by itself what it is. Only the host records differ,
because they are not on the disks.

## Options

| Option | Result |
|---|---|
| A new key namespace for the copy | It needs the same detection first, and a key program that reads two namespaces. |
| A lease in the key service | A stopped original holds none, and the lease would be a timer. |
| Suspend the destruction once most voters have started without their records | A count of the present voters forgets the restore when new servers replace them. It also fires in an original whose hosts are reinstalled over the years. |
| A flag in the directory's Raft state | It needs a new command behind the version gate, and must be committed before the first audit. |
| A permission on each server that is valid only with its host record, and that voters pass on | Chosen. A copy starts without any, and cannot obtain one from a new server. Hosts that are reinstalled one by one keep it alive. |

The founder gets the permission at `cluster init`, and a disk of an earlier release if its host record is still there. A voter
without it asks the others once a second. The audit asks the voters before it destroys a key, and `key adopt` grants it anew.

A tester broke the first version in two ways. A copy that 0.5.0 had already started looked intact to 0.6.0, so the verdict now
uses the disk's history of its last 32 starts. A gateway of 0.5.0 asks for no permission, so the servers refuse the query with
which its audit begins (`test_previous_release_destroys_no_key`).

## What it does not cover

- A copy of whole hosts with their records cannot be told from the original.
- Both clusters give the next volume the same ID, so new volumes in both would share a key. Neither loses data by that.
