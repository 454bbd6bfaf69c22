# Volumes within a pool's capacity exceed a shard's grant

- **Found by:** an independent tester.
- **How it showed:** ten volumes filled a pool on sold-out servers, and it stayed degraded: "1 of 20 shards have grants
  below the target".
- **Cause:** when only fragments below a stripe are free, a shard gets a whole stripe and a higher planned capacity,
  which its servers could not sell. A resize into a partial last stripe on a full shard did the same.
- **Fix:** before such a change, the manager asks the affected servers for bids. If one lacks the bytes, a new volume
  gets the largest stripes that fit exactly, and a resize, which cannot change the stripes, is refused. A raised
  capacity first completes each volume's last stripe, so it remedies the refusal.
- **Rejected:** exact fits in every cluster would give most pools' last volume stripes of 4 KiB. An excess in the
  servers' reserve is not granted capacity. A stripe size per segment would make older gateways misplace blocks.
- **Failed attempt** to end the refusal (05aeb814): accepting the resize left the pool degraded, with 1 of 20 shards above its grant.
  `FragmentedPool.KnownIssueSoldOutServersRefuseAResizeWithinTheCapacity` shows the refusal.
- **Cost:** one round of calls for such a change. On sold-out servers, the last volume may be slower for large requests,
  and a resize cannot use up to one stripe per shard, or grow a volume whose last stripe is partial and on a full shard.
- **Left:** a bid reserves nothing. If another pool buys the last bytes between it and the award, the pool is degraded
  as before. A plan that an earlier version raised stays until the next change of the target.
- **Tests:** `FragmentedPool`, `VolumeAllocation.LastStripeOnAFullShardGrowsOnlyWithItsGrant`,
  `tests/reproductions/volume_exceeds_shard_grant.py`.

[Reserved space](../../reserved-space.md) has since replaced these rules and their tests.
