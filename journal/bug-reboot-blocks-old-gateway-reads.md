# A reboot without a manager ends the reads of a gateway of 0.3.0 (open)

- **Found by:** an independent tester.
- **How it showed:** with three of six voters down, one replica's server rebooted. Reads failed although all replicas ran.
- **Cause:** [members refuse such a gateway's fences](bug-old-gateway-acknowledges-two-copies.md) until the next config.
- **Not fixed:** without the refusal, a fence can count an answer that the rebooted member has forgotten, which is
  worse. Granting fences above that member's `min_epoch` was not tried. Newer gateways are not affected.
- **Test:** `tests/reproductions/reboot_blocks_old_gateway_reads.py`, expected to fail.
