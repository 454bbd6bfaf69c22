# SIGTERM dropped a large request in progress

**Found by** an independent tester. A 32 MiB read got some chunks and then a close; a write was left half done.

**Cause.** The shutdown stopped the loop that starts the parts of a split request.

**Fix.** The loop stops only between two requests.

**Cost.** None.

**Test.** `TransmissionTest.ShutdownCompletesSplitRequest`.
