# The key of a deleted pool opened a later pool of its name

**Found by** an independent tester. For 2 s after `pool delete` and `pool create`, the first tenant read and overwrote
the second tenant's volume.

**Cause.** A key authorized a pool name, and handshakes used a key that was cached for 1 s.

**Fix.** A key carries the ID of its pool, which each export and listing must match. Handshakes use no cached key.

**Cost.** One lookup per TLS handshake. Concurrent ones of a pool share it.

**Test.** `TlsTest.KeyOpensNoLaterPoolOfTheSameName`, `PoolCredential.HandshakeUsesNoCachedKey`.
