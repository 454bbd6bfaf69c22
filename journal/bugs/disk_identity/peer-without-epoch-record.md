# A peer without an epoch record blocked a resumption (fixed for new grants)

- **Found by:** the developer of the resumption (KC3).
- **How it showed:** all three replicas ran after a power loss without a voter quorum. One had lost power before its first config,
  and the shard waited for `server confirm`.
- **Cause:** a member wrote its first record with its first config. A missing record could also mean that it had served under version
  0.3.0 or with a full metadata map, so it bounded nothing.
- **Fix:** the commit that stores a new grant also stores a record below every config. Its size is fixed, so a full map cannot refuse
  the later ones.
- **Open:** a grant of version 0.3.0 that has not served since the upgrade, or one of 0.4.0 that never got a record. Reading a missing
  record as "never served" is unsafe: that peer may be the only reachable witness of a later config. This part was not attempted.
- **Cost:** about 50 bytes in the commit of an award. No further commit, and no new format.
- **Tests:** `Resumption.PeerThatLostPowerBeforeItsFirstConfigBlocksNoResumption` and
  `KnownIssuePeerWithoutAnEpochRecordBlocksAResumption`.
