# One unreadable superblock copy kept a server from starting

**Found by** an independent tester, who tried to break [the search for foreign data](../administration/foreign-data-over-old-store.md).
No release has the bug.

**Cause.** A damaged copy started the search, which read the same bad sector. Its read error counted as a refusal.

**Fix.** Beside an intact superblock, only a signature that the search has found refuses the device. **Cost:** none.

**Test.** `unreadable_superblock_refused.py`, which needs a file system that fails reads.
