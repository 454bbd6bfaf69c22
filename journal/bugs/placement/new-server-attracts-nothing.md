# A server that joins through an empty server attracts nothing

- **Found by:** an independent tester.
- **How it showed:** such servers held no replica after 90 s.
- **Cause:** the arrival ended as soon as the view had two servers and no grant. The first gossip reply is such a view.
- **Fix:** before it concludes that the fleet is empty, the server asks a peer for that peer's rack summaries.
- **Rejected:** deciding only after the 10 s delay. The servers of a new cluster would then rebalance its first pools.
- **Tests:** `tests/reproductions/new_server_attracts_nothing.py`.
