# A pool with one copy doubled the write latency of other pools

- **Found by:** an independent tester.
- **How it showed:** on nearly idle disks with 8 ms, 13% to 18% of the writes of a pool with three copies missed its p99. Version 0.4.0 met it.
- **Cause:** all changes of a store finished in order, and so waited for the [second write of an only copy](../corruption/damaged-last-commit-rolls-back.md).
- **Fix:** a durable change waits only for those of its own grant, and for metadata. Metadata still waits for all.
- **Tests:** `StoreCorruptionTest.ConfirmationOfAnOnlyCopyDelaysNoOtherObject`, `tests/reproductions/one_copy_neighbor_delays_other_pools.py`.
