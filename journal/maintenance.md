# Maintenance windows and faulty disks

Stopping a rack for a minute rebuilt its data. On real processes on a shared host, one run each: ten servers in five
racks, a full pool of 256 MiB under about 90 writes a second, and one rack stopped for 60 s.

| | Moves | Bytes moved |
|---|---|---|
| Without a window | 8 | 165 MB |
| With a window | 0 | 0 |

## Where a window is stored

| Option | Result |
|---|---|
| On the server, like a drain | Not built. A manager that is elected after the stop never hears of it, and a stopped server's window cannot be extended or cancelled. |
| In each pool's log | Not built. It takes 600 commits for a rack, and a pool that arrives later lacks it. |
| In the state that gossip gives every server | Chosen. A rack is one entry. It is a hint, and losing it only starts a repair. |

The end is a time of the gossip clock, so wall clocks play no part. The window only raises the repair deadline. The
existing reports of blocked writes and of a nearly full standby still lower it, so it needed no rule of its own for
those. A first test of that failed because its 44 MiB did not bring the standbys to their limit; 52 MiB does.

Each manager does the advance check with its own quorum rules, because only it knows which members have caught up.

## Faulty disks

The condition is a field beside the drain state, because 0.3.0 counts an unknown state as up but never bids for it.

A stalled disk can record neither a drain nor a release, so its server never looks empty. It counts as drained once no
config of its pools has a replica on it. Treating it as silent would have allowed the removal of an only copy during a
short stall.

A restart at a new address also shows a server its own identity elsewhere. A clone is therefore reported only when the
other record outbids a refutation, which only a running process does.

A slow disk still takes repairs that fit nowhere else: a slow copy is better than a missing one.
