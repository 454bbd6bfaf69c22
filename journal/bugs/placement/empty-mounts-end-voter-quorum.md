# Late mounts ended a group's quorum

**Found by** an independent tester. Servers started for 3 s on empty directories, and then on their disks, one rack after another.
The pool was healthy before each step, and had no manager after the third.

**Cause.** The empty identities replaced the real ones as voters. The real ones were then excluded for 30 s, so each step left fewer
voters. A cancelled drain had the same effect.

**Fix.** The leader watches every excluded server that is not removed. One that answers and is not leaving is eligible at once, if
fewer than six voters run.

**Cost.** Heartbeats to those servers for 30 s.

**Tests.** `GroupHostTest.RegainsAVoterAsSoonAs*`.
