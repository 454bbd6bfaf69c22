# An old disk counted as intact after its copy had resumed

**Found by** an independent tester. Without a manager, a copy of a replica's directory resumed and acknowledged writes. The
original then served without them, and the repair made that permanent.

**Cause.** A resumption changes no config, so the config still named the incarnation for which the shared memory of the
original path vouched.

**Fix.** A member resumes only at the address in its config, and so on the same host. There, the page that names the server's
last incarnation at any path ([bug-old-voter-forks-group.md](old-voter-forks-group.md)) withdraws the evidence. The
original then counts as rebooted.

**Not covered.** A copy that takes over the address on another host: see
[bug-disk-copy-at-same-address.md](disk-copy-at-same-address.md).

**Cost.** None beyond that page.

**Test.** `TwoCopies.OriginalDiskIsUnverifiedAfterItsCopyHasResumedWithoutAManager`.
