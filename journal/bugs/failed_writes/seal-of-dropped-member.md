# The seal of a dropped member hid a value that was read

- **Found by:** reading the code, [earlier](stale-seal-aborts-read-value.md). It was reproduced with production members in simulated time, not on real processes, where it takes over 22 former standbys and an accepted loss.
- **Symptom:** a read returned a write that was never acknowledged, and a later read did not.
- **Cause:** only a standby had stored a seal of that write, and the config then dropped it. A fence of the remaining members counted as complete, and left the write valid. A recovery restored the standby, with its seal.
- **Fix:** while a config has dropped a member, a settlement stores the whole tail again, above any such seal.
- **Cost:** those rewrites, until the shard converges.
- **Test:** `AbortedWrite.SealOfADroppedMemberDoesNotAbortAValueThatWasRead`.
