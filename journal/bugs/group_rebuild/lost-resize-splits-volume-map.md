# A gateway keeps a volume map that a rebuild has lost

- **Found by:** an independent tester.
- **How it showed:** a rebuild of the pool's group lost two resizes. After one new resize, 3,200 of 3,840 blocks that
  one gateway had acknowledged read back wrong through another.
- **Cause:** the segments of a growth depend on its steps and on the free space, and the gateway kept any cached map
  that was large enough.
- **Fix:** a rebuild stamps every config with its revision. A gateway adopts such a config only after it has compared
  its open maps with a layout of that revision, and the members accept no request under the earlier configs. A volume
  whose map was lost refuses requests until those in progress have ended, and then continues with the remaining map. The
  gateway also forgets the configs of shards that no volume uses, whose numbers may start again.
- **Cost and limits:** a field in the config, and a counter per request. After a rebuild, a gateway fetches all volumes
  once. If requests use a lost map, that pool stalls on that gateway for up to 25 s. Gateways and rebuilding managers
  before 0.4.1 lack the protection.
- **Tried and rejected:** comparing the maps at each attachment misses open connections. A field in the layout would be
  dropped by an older manager, and the gateway would wait for good.
- **Tests:** `LostGrowth.DoesNotMisplaceLaterWrites`, `tests/reproductions/lost_resize_splits_volume_map.py`.
