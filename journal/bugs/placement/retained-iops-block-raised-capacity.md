# Retained IOPS blocked a capacity raise that fitted

- **Found by:** an independent tester.
- **How it showed:** with all IOPS sold, the pool stayed "short of IOPS". [An earlier
  fix](raised-capacity-releases-iops.md) caused this.
- **Cause:** the large shards kept the IOPS that the small ones needed, and those asked for capacity and IOPS in one
  award.
- **Fix:** a shard's retained share is relative to all that the pool holds, so the shares add up to one. After a
  rejection, a replica first acquires only the capacity.
- **Tests:** `tests/reproductions/retained_iops_block_raised_capacity.py`.
