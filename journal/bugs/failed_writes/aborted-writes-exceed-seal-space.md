# The list of aborted writes could exceed the space for seals

- **Found by:** an independent tester, by reading. A unit test confirmed it.
- **Cause:** a member checked its space only when the number of seals grew. Adjacent seals merge, but their lists do not. Each
  failed write to a full shard can add one, at the expense of the metadata space for repairs.
- **Fix:** every list beyond the 256 that reads may add counts as a seal.
- **Rejected:** dropping the oldest lists, after which their writes could take effect.
- **Measured:** 3,000 takeovers beside an absent replica added one seal and one list each, 54 bytes together. Their merge took
  quadratic time, and now skips the lists that have ended.
- **Cost:** none.
- **Test:** `SettlementTest.AbortedWritesOfAdjacentSealsStayWithinTheSealSpace`.
