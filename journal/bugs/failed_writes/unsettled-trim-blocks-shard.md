# An unacknowledged trim in the tail stopped its shard

- **Found by:** an independent tester, as a variant of [an abandoned trim](abandoned-trim-blocks-shard.md).
- **How it showed:** trims of 48 GiB reached only the standby before their gateway died. Reads then failed for 38 s.
- **Cause:** the settlement read the range from a quorum without the standby, and stored all previous contents again.
- **Fix:** a trim of more than 1 MiB that is the highest version in the fence takes effect, with one write and no read.
- **Rejected:** deferring the tail after 200 ms. Each read of a deferred range would lengthen the seal.
- **Cost:** none. Either outcome of such a trim is correct.
- **Tests:** `SettlementTest.LongTrimOnOneMemberIsSettledWithoutReadingItsBlocks`, `tests/reproductions/unsettled_trim_blocks_shard.py`.
