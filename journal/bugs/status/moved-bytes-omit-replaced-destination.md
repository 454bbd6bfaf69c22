# `moved_bytes` omitted what a replaced destination had copied

- **Found by:** a review of the documented limits.
- **Cause:** the counter advanced only at the end of a move, by the bytes of the destinations that still answered.
- **Fix:** a change of the move adds the bytes of the destinations that it drops, and a silent one counts with its last report.
- **Test:** `Reconciler.MovedBytesIncludeThoseOfAReplacedDestination`.
