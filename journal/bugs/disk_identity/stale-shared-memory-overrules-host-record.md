# Stale shared memory overruled the host record

**Found by** a model-run tester. A server ran once as another user, and so could not update its shared memory. Its disk was then
restored to the state before that run. The next start passed as current, and reads returned overwritten data.

**Cause.** The memory matched the disk, and that test came before the one of the host record.

**Fix.** The memory vouches for nothing if the disk is behind the record, or if the record names an incarnation that the disk
does not know. The second test covers a history that has dropped its oldest entries.

**Cost.** None.

**Test.** `OldDiskVerdict.HostRecordOverrulesMemoryThatHasMissedAProcess`.
