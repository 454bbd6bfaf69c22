# A gateway of 0.3.0 acknowledges writes on too few copies

- **Found by:** the developers, by reasoning; the changelog asked for an upgrade.
- **How it showed:** with two of four racks destroyed and removed, such a gateway acknowledged 39 writes of a pool with
  three copies, while the pool reported that it served no writes.
- **Cause:** it takes the number of next replicas for the copy count, and ignores `next_copies`. It also ignores the
  resumption tokens, so its fence can count an answer that a rebooted member has forgotten.
- **Fix:** members enforce both rules for a gateway that declares no name. They refuse its writes during a move to fewer
  replicas than copies, and its fences under a config in which a rebooted peer has polled them.
- **Cost:** only for gateways of 0.3.0. A read that must first rewrite a block waits for the end of such a move. After
  a reboot of a member, the shard waits for its resumption or the next config.
- **Tests:** `UnnamedGateway.*`, `tests/reproductions/old_gateway_acknowledges_two_copies.py`.
