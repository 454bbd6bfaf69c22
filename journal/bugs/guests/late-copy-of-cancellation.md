# A late copy of `release --cancel` undid a later release

**Found by** a model-run tester. TCP delivered the first copy of a repeated request after a partition, and the released
gateway wrote again.

**Cause.** The request had no identifier.

**Fix.** It has one, which the pool records also if nothing changes.

**Cost.** One commit for a request that changes nothing. The pool remembers 64 requests.

**Test.** `ReleaseVolume.IgnoresALateCopyOfEachRequest`.
