# `gateway revoke` missed an idle gateway of 0.3.0

- **Found by:** an independent tester.
- **How it showed:** the command succeeded, and the gateway still wrote. Either its client was idle during a rolling
  restart of the servers, or a newer gateway ran on the same host.
- **Cause:** servers knew unnamed gateways only from requests since their start. A named one also hid its host's entry.
- **Fix:** the entry stays while its link is open. A server also records durably which cluster secret such a gateway has used.
  On its first start after an upgrade it records the present one, because earlier versions kept no record. While a server accepts
  a recorded secret, the revocation of a name that no server knows takes effect but fails, and advises a rotation.
- **Wrong guess:** that no fix exists, because an idle gateway of 0.3.0 looks like a newer one that is cut off. An independent
  review noted that the command may fail in both cases.
- **Cost:** in an upgraded cluster, that failure occurs until the next rotation even without such a gateway. One metadata key.
- **Not covered:** a name that a newer gateway has declared stands for that gateway, also if an idle one of 0.3.0 shares its host.
  A server that does not answer reports no record. Deletions still do not notice an idle gateway of 0.3.0: the same rule would
  refuse every unforced deletion until a rotation.
- **Tests:** `UnnamedGateway.MakesItsRevocationFailAfterRestartsUntilTheSecretChanges`,
  `UnnamedGateway.IsAssumedAfterAnUpgradeUnlessTheNameIsKnown`, `tests/reproductions/revoke_misses_idle_old_gateway.py`.
