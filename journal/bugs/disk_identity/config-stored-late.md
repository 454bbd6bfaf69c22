# A restart just after a new config left a member without one

- **Found by:** the simulator (`small_groups` seed 520005619 at 76353f5), and a test written for another bug.
- **How it showed:** without a manager, restarted replicas served nothing, even after `server confirm`.
- **Cause:** a member refuses earlier configs as soon as it applies a new one, but stored that one up to 500 ms later.
- **Fix:** it starts to store each config at once.
- **Not covered:** a crash within that commit, or before the manager delivers a config that a peer has relayed, if no reachable process has the
  config. Waiting for the commit would delay every fence under a new config.
- **Cost:** one metadata commit per batch of configs, instead of one per 500 ms. No request waits for it.
- **Test:** `Resumption.RebootedReplicasOfAPromotedMoveServeAfterAConfirmation`.
