# Two damaged disks at once can lose a commit

- **Found by:** the developers, by reasoning.
- **Outcome:** for Raft commits, impossible to fix without giving up the recovery from faults that must be tolerated.

**An old and an erased disk, of three voters.** A is empty, B has rebooted, and C runs.

1. B's disk is intact. That is one disk fault and a power loss, so B and C must elect a leader.
2. C was cut off, and A and B committed an entry. A was erased, and B got an earlier disk back.

All three have the same state in both, and in the second no disk has the entry. Waiting for `server remove`, as version
0.3.0 did, loses it too, only later. Committing on all three would stop the group at each single failure.

**Two old disks, of six voters.** A and B have rebooted, C and D are absent, and E and F run.

1. Both disks are intact. Four of six voters run after a power loss, so they must elect a leader.
2. E and F were cut off, and A to D committed an entry. A and B got earlier disks back.

A, B, E and F have the same state in both. More voters raise the number of old disks that this takes, and do not remove
the case.

An independent review found both pairs valid, with two corrections. Nothing is proved for block data on two damaged disks
beside a reachable intact copy. And recovery uses the log of C or D only if that report arrives before the third other one;
waiting for every responsive voter would narrow the case, and was not built.
