# A TLS client gave up early in a cold start

**Found by** an independent tester. It was cut off after 10 s, while a client of the Unix socket attached after 14 s.

**Cause.** The lookup of the key counted toward the handshake's timeout.

**Fix.** The timeout pauses during that lookup, as during the others.

**Cost.** An unauthenticated connection can last 25 s longer while the cluster does not answer.

**Test.** `TlsTest.KeyLookupDoesNotCountTowardTheHandshakeTimeout`.
