# A new connection outlived its revocation

**Found by** an independent tester. While a gateway reached every voter but the manager, connections under 2 s old still
wrote 47 s after their revocation.

**Cause.** Without a manager, only a layout newer than one with the credential proves a revocation. That revision was in
a cache of the thread, and a connection that moved to another thread lost it.

**Fix.** The connection keeps the revision with its key.

**Cost.** None.

**Test.** `PoolCredential.CatalogWithEmptyCacheDetectsRevocationWithoutTheManager`.
