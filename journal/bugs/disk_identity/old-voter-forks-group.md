# A backup of a confirmed voter forked its group

**Found by** an independent tester. With one of three voters down, a second one moved to another path, was confirmed, and
committed. Its backup then started at the first path and elected a manager with the third. Two volumes got one identifier.

**Cause.** A confirmation ends a Raft recovery before every majority knows the new session. That is safe only if nothing else
vouches for an earlier state of the disk, but the shared memory of the first path still did. Five voters and the directory
have the same code.

**Fix.** A page of shared memory per server, at any path, names its last incarnation on the host. Evidence requires that the
disk continues that one. No such page spans hosts, so the disk records the address of each incarnation, and a confirmation
covers only those at the present address.

**Rejected.** One key for all paths declares a second copy of a stored cluster old; the new page only withdraws evidence.
Letting a confirmation count at a new address: the backup and the absent voter look exactly as after a process restart, which
must elect.

**Cost.** 4 KiB of shared memory and 128 bytes of metadata. A voter that reboots with a new address needs the reports of its
peers, their removal, or its former address.

**Tests.** `ThreeServers.BackupDoesNotVote*` and `ThreeServers.ConfirmationOnAnotherHost*` in
`tests/simulation/tests/disk_copy_test.cc`.
