# A running server is removed if only the caller cannot reach it

- **Found by:** an independent tester.
- **How it showed:** a firewall rule on the administration host let `server remove` destroy a pool with one copy.
- **Cause:** only the caller's probe decided.
- **Fix:** a server that fails the probe must also be silent in its rack's listing and in another server's gossip. The
  command waits up to 30 s for that, and otherwise refuses. Cost: a removal right after a crash takes a few seconds, and
  in a large fleet may have to be repeated.
- **Tried and rejected:** refusing at once on gossip's word fails a removal right after a crash. The listing alone calls
  every server of an unreachable rack down.
- **Tests:** `RemovalGuard.RefusesAServerThatOnlyTheCallerCannotReach`, `RemovalGuard.AcceptsAServerThatHasJustCrashed`,
  `tests/reproductions/remove_ignores_gossip_liveness.py`.
