# A gateway of 0.4.0 or 0.3.0 needed a link between the replicas after a confirmation

- **Found by:** an independent tester, in the fix for [a stale read](bug-old-gateway-reads-original-disk.md).
- **How it showed:** such a gateway reached a confirmed replica and a second one, but these did not reach each other. Reads failed.
- **Cause:** the second replica has missed a generation, and cannot ask a majority whether a copy of its own disk started it.
- **Fix:** the gateway does relay epochs, so [a range of them](../docs/internals/recovery.md#a-confirmed-member-that-reaches-no-peer)
  now says that the granting members know of no such copy.
- **Rejected:** undoing the check, which restores the stale read. Using the parity of every epoch, with which two members would refuse
  each other's epochs in turn and use up generations.
- **Cost:** such a resumption skips 4,096 further epochs.
- **Left:** the range ends after 4,096 changes of owner, and is of no use if two members have resumed since the last convergence.
  It does not apply in a move, or to two copies. A replica cannot tell an old gateway's rewrite from a tenant write, and
  would acknowledge that together with a copied disk of which no peer knows. That variant was not built.
- **Tests:** `ThreeServers.ConfirmedReplicaServesAnOldGatewayWithoutALinkToAPeer`,
  `ConfirmedReplicaServesNoOldGatewayTogetherWithASupersededDisk` and `tests/reproductions/old_gateway_needs_peer_link.py`.
  `TwoCopies.KnownIssueOldGatewayNeedsALinkBetweenTheReplicas` is expected to fail.
