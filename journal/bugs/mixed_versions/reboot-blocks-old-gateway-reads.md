# A reboot without a manager ended the reads of a gateway of 0.3.0

- **Found by:** an independent tester.
- **How it showed:** with three of six voters down, one replica's server rebooted. Reads failed although all replicas ran.
- **Cause:** [members refused such a gateway's fences](old-gateway-acknowledges-two-copies.md) from a rebooted peer's
  poll until the next config, because a fence could count an answer that the peer had forgotten.
- **Fix:** the refusal ends once the member refuses all epochs below the resumption's first. Every forgotten answer was
  for one of those.
- **Cost:** none. Such a gateway still cannot fence while a peer has polled the members but is unable to resume.
- **Tests:** `UnnamedGateway.FencesOnlyAboveTheFirstEpochOfAResumption`,
  `tests/reproductions/reboot_blocks_old_gateway_reads.py`.
