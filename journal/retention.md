# Retention of deleted volumes

## Problem
A deletion by mistake could only be undone from an external backup.

## When the period ends
| Option | Result |
|---|---|
| A deadline on the wall clock | One manager with a wrong date deletes every retained volume at once. |
| A deadline that a majority of the voters' clocks must pass | All hosts usually share one time source. |
| A monotonic timer per manager, from the start | Never ends if managers change more often than the period. |
| **The remaining time, committed every 10 min** | Chosen. It can only be late: by up to 10 min per change of the manager, and by any time without one. |

The first version slept for a whole step, so a jump of the monotonic clock, as in a resumed virtual machine, would have taken up to 10 min from the period. The manager now counts sleeps of 1 s. A clock with a wrong rate still changes the period by that rate.

## The name
A retained volume keeps its name. Freeing it would need a second name space, and a rule for a restoration into a name that is taken. In exchange, a new volume of that name needs the deletion for good first.

## Attached clients
A refusal at the attachment misses a forced deletion, and a client that attaches during the command. The writer record of exclusive volumes already reaches every member and every fence, so it carries the retention: the members refuse writes, and the manager's fence makes the next read of each gateway learn it. Readers of a snapshot need no fence, and continue until they disconnect.
