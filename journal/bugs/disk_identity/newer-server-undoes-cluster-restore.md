# A server from after the backup undoes a part of a cluster's restore (open without a new secret)

- **Found by:** a model-run tester, who followed the manual of 0.5.0.
- **Symptom:** The restored disks start beside a server that the backup lacks. Later deletions happen again.
- **Cause:** Nothing on the disks says that the operator wants the earlier state. The same disks result if four hosts are rolled back by
  accident, and then the newer server has the only record of acknowledged changes.
- **Fix:** Only in the procedure, which now replaces the secret. That is the operator's signal, and it also excludes gateways.
- **Worked out on paper, not built:**

| Option | Why not |
|---|---|
| An election among voters without host records counts as a rebuild | The newer server's messages can arrive before it. Tombstones, the cluster record and signed configs do not pass through Raft. |
| A server without a host record refuses servers that it does not know | In a large fleet it knows only samples. It misses a known server whose restore was forgotten, and locks out recent servers where hosts keep no record. |
| The newer server withdraws once most voters are older than it knows | It meets them one at a time, and must stop the first from voting at once. |

- **Tests:** `test_cluster_restore.py`: the procedure passes, and the case with the same secret is an expected failure.
