# An old disk stayed old after the directory had left it

**Found by** a model-run tester. A voter's disk was restored after the server had been drained, and after the other voters in that copy had got
new disks. After 40 s and a reboot it was still old, and `server confirm` was refused. We listed that as permanent.

**Cause.** It was not permanent: in 48 simulated runs, the verdict ended after 39.9 to 40.0 s. It lasts while the disk's replica of the directory
recovers. No voter that this replica knows exists, so only its probes of the published voters lead to its dismissal. That took two
rounds, 20 s apart, and each reboot started them again. The tester's script waits 40 s, and passed 7 of 7 times for us before the fix.

**Fix.** A recovering replica probes every 2 s.

**Cost.** Up to six messages every 2 s from a recovering replica without a leader.

**Test.** `OldDiskVerdict.EndsSoonAfterTheDirectoryHasLeftEveryDiskThatTheCopyKnows`.
