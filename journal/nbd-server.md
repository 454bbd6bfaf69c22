# NBD server

## Late writes from an abandoned connection

NBD has no request identity across connections. A client that times out closes its socket, resends write A elsewhere and
then writes B. If the first gateway was only paused, it finds A in its socket buffer when it resumes, and reads the end
of the stream only afterwards. Applying A then rolls B back.

| Option | Result (reasoned, except where a test is named) |
|---|---|
| Cancel requests at the end of the stream | Too late: A has started by then. |
| Ask the kernel for a hang-up after each fence | Covers a resend through another gateway, but not one on a second connection to the same gateway. Kept as one of two checks. |
| Ask before each write | One more system call per write. |
| **Ask before a write unless the last answer is under 1 ms old** | At most 1,000 calls a second per connection. Chosen; `ResumedGatewayStartsNoWriteOfAnAbandonedConnection`. |

A hang-up alone is not a reason to drop writes. libnbd sends its requests, then `DISC`, shuts down its sending side and
waits for the replies, which the protocol requires the server to give. So on a hang-up the server reads the rest of the
input and looks for `DISC`. An abandoned connection may end with `DISC` too, so it is honored only for 10 s after the
connection was last seen open. A 2 s timer keeps that time current on an idle connection; in a paused process it is not
updated.

This is the one rule that depends on a clock. A client that sends `DISC` with writes outstanding, does not wait, and
overwrites the same blocks elsewhere within 10 s may see them applied in either order.

Over TCP a missing hang-up proves nothing; see [bug-paused-gateway-stale-write.md](bugs/closed_connections/paused-gateway-stale-write.md).

## Memory bounds

A write may wait 25 s for a quorum, and a read behind it on the same socket is seen only while the server keeps reading.
Linux has 128 requests in flight and QEMU 16, so a bound of 512 MiB and 16,384 requests per connection stops neither in
practice. A bound per connection alone lets one tenant take 256 times that by never reading its replies. So unsent
replies count, and a pool's connections share 1 GiB. A bound over all pools was rejected, because one tenant could fill it
and stop the others. Each connection keeps 2 MiB, so that a stuck guest does not stop the rest of its pool.

The first version tested the pool's total before adding the request. `UnreadRepliesAreBoundedPerPool` saw 13 MiB in
flight where 12 were allowed.

## Copies

Read data goes to the socket as the volume returned it. A write payload that arrived in one receive is a slice of the
receive buffer. A payload that spans receives is copied once, part by part as it arrives. Receiving directly into its
final buffer needs a hint in the `Stream` interface, and was not built or measured.

## Credentials

Pre-shared keys need no certificate authority, and the identity `POOL+LABEL` tells the gateway which pool to ask before
anything is authenticated. The separator was `/` at first, which must be escaped in a URI. The cost is that `nbd-client`,
which has only X.509, needs a local gateway.

Revocation polls every 2 s, because gateways keep no registration that a pool could notify. Only a definite answer closes
a connection: otherwise an outage of the control plane would stop I/O that does not need it.
