# A gateway of 0.4.0 or 0.3.0 read from the original of a copied disk

- **Found by:** an independent tester, in the fix for [a resumed disk copy](../disk_identity/disk-copy-at-same-address.md).
- **How it showed:** the original and a standby that knew of the copy returned overwritten data.
- **Cause:** only a newer gateway carried the standby's record to the original.
- **Fix:** a resumption starts a generation. If a member has missed one, and the gateway has relayed no records, it first asks a
  majority for theirs.
- **Cost:** a member that has missed a resumption refuses such requests for one round trip.
- **Left:** under a later config, such a gateway can read from the original until its synchronization has reached an informed
  peer. A server of those versions records nothing, but counts toward the majority, because a rolling upgrade must not block reads.
- **Tests:** `ResumedCopy.SupersedesTheOriginalForAGatewayThatRelaysNoRecord`,
  `tests/reproductions/old_gateway_reads_original_disk.py`.
