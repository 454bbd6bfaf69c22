# Small raises of the capacity grew one shard without bound

**Found by** a model-run tester. A pool that grew by less than 2% of a server at a time kept its single shard. At 6.6 TB, that shard
fitted no remaining server after a rack loss, although `cluster status` had reported headroom.

**Cause.** The number of added shards was the free capacity divided by the ideal size, rounded down. That is 0 for each such step
while volumes fill the pool. The headroom used sums over racks only.

**Fix.** The quotient is rounded up. The headroom also needs enough racks whose mean server holds the pool's largest shard.

**Cost.** A pool that grows in small steps has a small last shard for a while.

**Left.** Shards never split, so a large shard of release 0.5.0 stays. It grows no further, and the headroom names it. Add a server
that holds it, or copy its volumes to a new pool.

**Tests.** `ShardPlan.AddsShardsHoweverSmallTheStepsAre`, `Headroom.NeedsServersThatHoldTheLargestShard`.
