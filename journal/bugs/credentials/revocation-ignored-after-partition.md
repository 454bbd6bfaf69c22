# A revocation was ignored after a long partition

**Found by** an independent tester. After 160 s without any server, a gateway that reached every voter but the manager
kept a revoked connection.

**Cause.** The cache had evicted the revision in which the credential was valid.

**Fix.** That of [bug-revoked-credential-keeps-new-connection.md](revoked-credential-keeps-new-connection.md).

**Cost.** None.

**Test.** `PoolCredential.CatalogWithEmptyCacheDetectsRevocationWithoutTheManager`.
