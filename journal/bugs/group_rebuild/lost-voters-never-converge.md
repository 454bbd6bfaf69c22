# Seeds of `lost_voters` never converge

- **Found by:** the simulator, in 6 of 400 seeds from 420000000.
- **How it showed:** a shard waited for `pool accept-loss`, with a config number above 1,000.
- **Wrong guess:** that the manager issued configs in a loop. A rebuild skips 1,024 numbers once.
- **Cause:** the scenario's operator. It destroyed a majority of the voters and of a shard, in as many racks as copies. The survivors
  [cannot exclude](rebuild-trusts-outdated-replica.md#the-majority-side-of-a-partition-is-destroyed) that these had moved the shard
  and taken writes. The manual requires `pool accept-loss` then, but the operator counted only the racks of the shard's members.
- **Fix:** the operator may run that command for such a pool. It judges by the placement before the destruction. The history must
  stay linearizable.
- **Review:** that excused every shard of the pool. The run now fails if the command applies to a shard outside the proof.
- **Cost:** none; the product is unchanged.
- **Test:** those 400 seeds pass.
