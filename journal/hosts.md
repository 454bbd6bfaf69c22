# Hosts with many disks

## Problem

A server is one disk, and a real host has up to 24. In a trial with ten hosts of three disks, retiring a generation took 15 names, collected with `jq`.
The grace period followed only a pool's data on one disk, 50 s for 100 GiB, so each unannounced reboot would start a rebuild of every disk of the host.

## Options

| Question | Option | Assessment |
|---|---|---|
| Processes | One per host | Would share links and gossip, but a crash takes all disks, and each disk needs its own thread anyway. An empty process takes 1.5 MiB (measured on 0.4.1). Not built. |
| | **One per disk, with a label** | Chosen. Copies are already in distinct racks, so placement does not change. |
| Identity | `ServerRef.host_id` | It exists, but is a checksum that no operator can type, and all servers of a local fleet share it. |
| | **`--host`, in the gossiped offer** | Chosen. Only the administration reads it, so configs do not grow by a name per member. |
| Grace period | The rack's other servers open a maintenance window when all disks of a host fall silent | Tells a reboot from one dead process, but races with the managers' 5 s, and fails when the rack loses power. Not built. |
| | **Each server declares its host's reboot time** | Chosen. It is three bytes in `ServerRef`, so a new manager knows it too, and one `max` in `compute_grace_period`. |

## Cost

A process that exits alone, or a rack that is really lost, also waits for the reboot time. With 5 minutes, the simulated 9.5 minutes of a server's repair
become up to 14.5, and the 31 minutes of a rack's up to 36 (calculated). New writes keep all their copies on the standbys meanwhile.

Budgets of links and memory are not yet shared between the servers of a host.
