# A flood of handshakes kept clients from attaching

**Found by** a review of the documented limits. A host without a key could open connections faster than a client
completes its handshake.

**Cause.** Beyond 256 unauthenticated connections, the gateway closed the oldest.

**Fix.** It closes the oldest of the address that has the most. A flood from the client's own address, or from 256
others, looks like clients until it fails to authenticate, and still needs a firewall.

**Cost.** A pass over 256 entries per connection beyond the limit.

**Test.** `TlsTest.FloodDisplacesNoHandshakeOfAnotherHost`. The rest is assumption A5 of the fault model.

**Why the rest has no fix.** Until its key is verified, a client sends only bytes that anyone can send. Let more connections
from one address wait at that point than the gateway has descriptors for. Any one of them may be the client and all others the
flood, so whichever the gateway closes or refuses, there is a history in which that was the client. A higher limit only raises
the rate that a flood needs.
