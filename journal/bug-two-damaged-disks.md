# Two damaged disks at once can lose a commit

- **Found by:** the developers, by reasoning.
- **Outcome:** impossible to fix without giving up the recovery from faults that must be tolerated.

**An old and an erased disk, of three voters.** A is empty, B has rebooted, and C runs.

1. B's disk is intact. That is one disk fault and a power loss, so B and C must elect a leader.
2. C was cut off, and A and B committed an entry. A was erased, and B got an earlier disk back.

All three have the same state in both, and in the second no disk has the entry. Waiting for `server remove`, as version
0.3.0 did, loses it too, only later. Committing on all three would stop the group at each single failure.

**Two old disks, of six voters.** A and B have rebooted, C and D are absent, and E and F run.

1. Both disks are intact. Four of six voters run after a power loss, so they must elect a leader.
2. E and F were cut off, and A to D committed an entry. A and B got earlier disks back.

A, B, E and F have the same state in both. More voters raise the number of old disks that this takes, and do not remove
the case. If C or D answers, recovery waits for its log.
