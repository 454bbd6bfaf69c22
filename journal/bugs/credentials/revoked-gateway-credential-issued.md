# A server that missed a revocation issues the revoked gateway credential

- **Found by:** a developer, by reading the code.
- **How it showed:** in simulation, `gateway credential` returned the revoked credential, which the other servers
  refuse.
- **Cause:** the command asked one server for the generation.
- **Fix:** it takes the highest generation of all servers that answer.
- **Cost:** one call per server, and 5 s if one is silent.
- **Test:** `MissedRevocation`.
