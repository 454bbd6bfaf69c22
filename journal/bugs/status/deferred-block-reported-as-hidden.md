# A pool was reported unavailable for a block that a read could resolve

**Found** by default seed 236: "unavailable but readable".

**Cause.** A member's check for hidden blocks reported every undecided version. A gateway's read stores a deferred version, or the original
of an incomplete rewrite, again, and then succeeds.

**Fix.** The check omits those two kinds.

**Test.** `DeferredWrite.IsNotReportedAsHidden` covers the first kind, and only the seeded simulation the second.
