# Over TLS, each large write to an unavailable shard delays reads by 2 s

- **Found by:** an independent tester.
- **How it showed:** reads of healthy shards took 2, 4, 6 and 8 s. The [fix for TLS
  1.2](tls12-large-write-closes-connection.md) caused this.
- **Cause:** the connection's reader waited for the shard's fence before each large write.
- **Fix:** after one failure, it does not wait again until a write to the shard has succeeded.
- **Tried:** skipping shards without a reachable read quorum. The script still failed.
- **Tests:** `tests/reproductions/tls_reads_wait_behind_takeovers.py`.
