# A full metadata map hid a rollback

**Found by** an independent tester. On a server with a full metadata map, a restored data file went unnoticed without a reboot,
and a pool with one copy served overwritten contents as healthy.

**Cause.** The history of incarnations grows at each start. If it did not fit, the server erased the mirrored incarnation, and
the next start compared nothing.

**Fix.** The position is compared whether or not an incarnation is mirrored. A history that does not fit loses its oldest
entries, so that restarts also keep their evidence.

**Cost.** None.

**Test.** `OneServer.DetectsARollbackWithAFullMetadataMap`.
