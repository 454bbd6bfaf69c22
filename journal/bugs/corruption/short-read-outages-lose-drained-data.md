# Short read outages made a drain replace intact data with lost block markers

**Found by** an independent tester: three outages of a disk within 66 s, and a drain during the third, lost every block of
a pool with one copy.

**Cause.** After 60 s of failures, an outage of the whole device counted as data loss, and no successful read reset that
timer. The destination stored markers, and the intact source was released.

**Fix.** Resetting the timer would leave the same loss after one outage of 60 s. So an outage is never data loss now: the
server stops, as it already did for index pages, and its pools treat it as down. A successful read resets the timer.

**Cost.** A server with a dead disk exits instead of answering with errors.

**Test.** `StoreReadErrorTest.OutageOfTheWholeDeviceStopsTheStoreAfterAMinuteAndIsNeverDataLoss` replaces the test that
required data loss after a minute.
