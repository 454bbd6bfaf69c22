# A recovery never ends for a disk that is older than its grant

- **Found by:** a model-run tester, on real processes.
- **Symptom:** the only replica's disk was restored to a time before the pool existed. The shard accepted its loss once a second, and stayed unavailable.
- **Cause:** no manager awarded the missing grant of an only replica, since that would read as zeros. So the disk counted as old again after each acceptance.
- **Fix:** the grant is awarded while the loss is accepted, and the acceptance waits for it.
- **Cost:** none.
- **Test:** `DiskOlderThanItsGrant.ServesAgainAfterTheRecovery`.
