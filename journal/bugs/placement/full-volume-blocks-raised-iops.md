# A pool whose volumes fill it cannot reach much higher IOPS (open)

- **Found by:** an independent tester.
- **How it showed:** a pool of one shard stayed degraded above the IOPS of one server, and advised more servers.
- **Cause:** shards never split, and new ones get only unallocated capacity.
- **Fixed:** the advice. The pool now says that one replica needs more IOPS than any server has.
- **Open:** the target stays unmet. Only restriping a volume would meet it, which fedpool cannot do. A refusal would break
  the documented `pool set`, which records each target.
- **Tests:** `RaisedIops.OfAFullShardAreReportedToNeedFasterServers`, `tests/reproductions/full_volume_blocks_raised_iops.py`.
