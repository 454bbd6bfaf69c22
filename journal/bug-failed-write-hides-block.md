# A failed write hides a block, or takes effect late

- **Found by:** recorded histories and the simulator; see [failed-writes.md](failed-writes.md).
- **How it showed:** a failed write reached only A, and B and C then returned the previous contents. With A and B running, the
  block failed reads. After the removal of C and the standby, it returned the failed write.
- **Cause:** a member overwrites in place, so A cannot show which version it had before.
- **Outcome:** open. The fix is a store that keeps each overwritten version until the next one is committed. It was not built.
- **Wrong guess:** the first scripts passed, with the previous write as the shard's last one. They failed once two later
  writes preceded the failed one, probably because a new owner stores the tail again, above the void version.
- **Tests:** `failed_write_hides_block.py` and `failed_write_returns_after_removal.py` in `tests/reproductions`, both expected
  failures.
