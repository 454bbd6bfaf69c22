# Control paths that grew with the pool, the fleet or the cluster's age

Version 0.4.1 ran as 600 real processes with sparse disks of 500 GB to 15 TB: 132 pools, two of them of 40 TB, and 3,000
volumes attached through 100 gateways, all on nine busy cores. Placement worked at those sizes. The paths below did not.
Their tests are in `tests/simulation/tests/control_cost_test.cc`.

## Deleted volumes

A member kept its state for every volume that a gateway had ever fenced. A 40 TB pool with 10,000 short-lived volumes a day
would have leaked 16 GB a day over its servers (calculated).

| Bytes per deleted volume and shard, over its four members | Before | After |
|---|---|---|
| Real processes, 800 volumes on 51 shards | 1,400 | 28 |
| Simulated, heap | 1,357 | under 350 |

Erasing the state in `delete_volume()`, the first idea, misses most of it: the reclaim visits only volumes with stored blocks,
and a volume that was only read has none. It would also leave fences and synchronizations with dangling references. So the state is
shared, tasks hold it across their suspension points, and each deletion drops the state of all deleted volumes.
