# A flood of handshakes kept clients from attaching

**Found by** a review of the documented limits. A host without a key could open connections faster than a client
completes its handshake.

**Cause.** Beyond 256 unauthenticated connections, the gateway closed the oldest.

**Fix.** It closes the oldest of the address that has the most. A flood from the client's own address, or from 256
others, looks like clients until it fails to authenticate, and still needs a firewall.

**Cost.** A pass over 256 entries per connection beyond the limit.

**Test.** `TlsTest.FloodDisplacesNoHandshakeOfAnotherHost`.
