# The status named a repair that could not complete, and a refusal read like the total demand

- **Found by:** a trial as a hosting provider.
- **How it showed:** shards without a read quorum had "the repair is in progress". A refused pool of 40 TB was read as giving
  its total demand. A warning said "1 requests failed".
- **Cause:** the manager does copy such a shard from its minority, but that move cannot complete. The refusal already summed
  only the replicas that did not fit: 402 of 1,118 GiB for 400 GB on a fleet of 732 GiB, and 108 of 109 TiB for 40 TB. It
  called that sum "in all".
- **Fix:** the status counts those shards separately. The refusal says how many of how many replicas do not fit, and what
  these need.
- **Tests:** `Degradation.RepairWithoutAReadQuorumIsNotInProgress`, `AuctionTest.ShortfallCountsOnlyTheReplicasThatDoNotFit`.
