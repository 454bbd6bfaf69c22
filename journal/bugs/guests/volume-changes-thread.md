# After 100,000 volume names, a gateway yielded the claim of a connected writer

**Found by** a model-run tester. A second connection got another thread, whose last writer it then was.

**Cause.** The table of threads was cleared when it was full.

**Fix.** It is never cleared. Further names get their thread by a hash.

**Cost.** Beyond 100,000 names, volumes spread less evenly.

**Test.** `VolumeRouter.KeepsTheThreadOfEachVolumeBeyondItsTable`.
