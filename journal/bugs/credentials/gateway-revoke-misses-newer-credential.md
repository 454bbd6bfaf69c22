# A revocation misses a credential that only silent servers know

- **Found by:** an independent tester.
- **How it showed:** `gateway revoke` succeeded, and every server kept accepting the gateway.
- **Cause:** the answering servers' generation was below that of the credential.
- **Fix:** if any server is silent, the command raises the generation again: past the next credential, and at least to
  the Unix time in seconds, which covers longer unseen series. Cost: a second round of calls. `gateway credential`
  had [a similar bug](revoked-gateway-credential-issued.md).
- **Second cause:** the script later failed once more, because no restarted server had the silent one in its listing. The
  second round now also runs if the name is already revoked.
- **Tried and rejected:** using the time in every revocation, which changes the generations that
  `test_every_documented_operation` expects and is needless when all servers answer. Requiring a majority would prevent
  a revocation in a partition.
- **Tests:** `test_revocation_covers_a_credential_that_only_silent_servers_know`,
  `tests/reproductions/gateway_revoke_misses_newer_credential.py`.
