# A gateway of 0.4.0 or 0.3.0 needs a link between the replicas after a confirmation (open)

- **Found by:** an independent tester, in the fix for [a stale read](old-gateway-reads-original-disk.md).
- **How it showed:** such a gateway reached a confirmed replica and a second one, but these did not reach each other. Reads failed.
- **Cause:** the second replica has missed a generation, and cannot ask a majority whether a copy of its own disk started it.
- **Failed attempt** (0614cb84): the gateway does relay epochs, so a range of them said that the granting members knew of no such copy.
  That served three or more copies outside a move. An independent reviewer then showed a stale read: the range was checked only when it was
  granted, so members that learned of a resumption later kept serving that epoch beside the original disk. We undid it, since a failed read is the lesser bug.
- **Rejected:** undoing the check, which restores the stale read. Using the parity of every epoch, with which two members would refuse
  each other's epochs in turn and use up generations.
- **Not tried:** checking the range for each request. With two copies, a replica would still acknowledge an old gateway's write together
  with a copied disk of which no peer knows.
- **Tests:** `tests/reproductions/old_gateway_needs_peer_link.py` and `*.KnownIssueOldGatewayNeedsALinkBetweenTheReplicas` are expected to fail.
  `old_gateway_epoch_admits_original_disk.py` fails with the attempt.
