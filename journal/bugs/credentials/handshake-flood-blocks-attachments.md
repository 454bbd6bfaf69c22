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

**Follow-up.** A review showed that this does not cover 256 other addresses, which the gateway can tell from a client over
time. An address's evicted connections of the last minute now count as its open ones do. A flood therefore needs the client's
own address, or a new address for each connection (`TlsTest.FloodFromMoreHostsThanTheLimitDisplacesNoLaterClient`,
`test_handshake_flood_from_many_addresses_displaces_no_client`). Refusing an
address above some rate was rejected: it would also refuse a host that attaches many volumes at once, and would let a slow flood
exclude the clients that share its address.
