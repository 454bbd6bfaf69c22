# An earlier confirmation vouched for an old disk

**Found by** an independent tester. After a truthful `server confirm`, a server ran from a copy of its directory and
acknowledged writes. Started from the original, it counted as intact at once, and the repair overwrote the intact replica.

**Cause.** The confirmation was a flag in shared memory until the next reboot, and the manager turned any later "unverified"
into "intact" on it. The zero that stands for the incarnations of 0.3.0 also matched every incarnation after a confirmation.

**Fix.** Each confirmation has an identifier and belongs to one process. A rejoin without evidence records the present
identifier as outdated. Only the list of continued incarnations survives a restart. The zero matches only members and Raft
state that no later version has run.

**Rejected.** Clearing the flag at a restart is not enough: a clone can take over while the confirmed process is cut off.
Requiring the disk's history to list the unverified incarnation would make a confirmation useless after 32 restarts.

**Cost.** One field in the evidence and one in the config. A process that restarts before a manager has seen its confirmation
may need another. Under a manager of 0.4.0, only the case with a restart is fixed.

**Tests.** `TwoCopies.ConfirmationDoesNotCover*` in `tests/simulation/tests/disk_copy_test.cc`.
