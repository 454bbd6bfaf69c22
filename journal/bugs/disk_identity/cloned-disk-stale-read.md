# A clone and its original were in disjoint majorities

**Found by** an independent tester. Two of three replicas and a gateway were cut off, and the manager admitted a clone of one of
them. It acknowledged a write with the third replica and the standby, and the gateway behind the partition read the old value.

**Cause.** Readmission checked that no write was lost, but not that the previous config had lost its majority.

**Fix.** For a voting member without evidence at a new address, the manager first commits a config that names no incarnation.
It admits the process once the original and the members that have not stored that config are no majority.

**Rejected.** Renewing the config unchanged and waiting for the peers: it still names the original, which can serve under it
if the partition begins just then. Waiting after every reboot blocks a cold start with one rack down.

**Cost.** One more config for such a server, which waits while another voter of the shard is absent.
docs/internals/recovery.md proves that necessary. Managers of earlier versions admit at once.

**Tests.** `ThreeCopies.*` in `tests/simulation/tests/disk_copy_test.cc`, one with the planted bug `pool.admit_clone_at_once`.
