# `gateway revoke` reports success, and a gateway of 0.3.0 keeps writing

- **Found by:** an independent tester.
- **How it showed:** the command printed the same as for an unreachable host, and the operator could start the guests
  elsewhere.
- **Cause:** that version holds the cluster secret and declares no name.
- **Fix:** each server remembers the hosts whose latest fence or traffic report had no name. If the command closes no
  link and such a host exists, it fails and names the host. The name is still revoked.
- **Cost and limits:** a server forgets a host when an upgraded gateway calls from it, or at its own restart. A gateway
  of 0.3.0 that has been silent since before every server's start is unknown to all of them.
- **Tried and rejected:** refusing every unnamed gateway after a revocation would stop the guests of unrelated hosts.
- **Tests:** `UnnamedGateway.MakesItsRevocationFail`, `tests/reproductions/revoke_misses_old_gateway.py`.
