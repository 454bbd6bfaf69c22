# A cancelled write stayed on a majority without a synchronization

- **Found by:** a reading of the [overload fix](../overload/slow-link-amplifies-writes.md), which caused it.
- **How it showed:** in a unit test. A readable write waited for an overloaded member, its connection closed, and that member
  stopped. No holder requested a synchronization, so the last copy waited for the volume's next request.
- **Cause:** such a write sent `kQuorumMissed` only on a timeout, or once the member was silent.
- **Fix:** it does so whenever it ends without a commit. Members that have granted a later epoch ignore it.
- **Cost:** one probe per holder for each interrupted write that was readable.
- **Test:** `Sync.CancelledWriteThatWaitsForAnOverloadedMemberMakesItsHoldersRequestASync`.
