# A resumed gateway replayed the writes of a closed TLS connection

**Found by** an independent tester. A TLS client with 16 MiB of writes in flight timed out on a paused gateway, closed its
socket, and overwrote the blocks through a second gateway. When the first resumed, 32 to 96 blocks were rolled back.

**Cause.** After each fence the gateway asked the kernel whether the client had closed (`POLLRDHUP`). Over TCP the FIN
waits behind the client's unsent data, so the answer was no.

**Fix.** A write over TCP starts only after TCP has acknowledged a byte that was sent after the shard's fence, and after
the last connection attached to the volume. A closed socket answers new data with a reset. The byte belongs to the next
reply, whose first five bytes are constant. Each gets its own TLS record, and a probe sends one byte of a record.

| Probe | Result |
|---|---|
| TCP keepalive | A closed socket with unsent data acknowledges it. |
| An empty TLS record | `SSL_write` cannot produce one. |
| KeyUpdate or a session ticket | Not in TLS 1.2, and GnuTLS limits key updates. libnbd's state machine also stops sending when its socket is readable between replies but yields no plaintext, which would deadlock a large write. From reading; not built. |
| TCP urgent data | A second urgent byte turns the first into ordinary data. Not built. |
| **A fragment of the next reply** | Only fragments a valid stream. Works with QEMU 7.2 (TLS 1.2 and 1.3) and libnbd 1.14. |

Two one-byte segments are sent, because Linux delays the acknowledgment of a single one. If the client's host is silent
for 1 s, the write releases its epoch and its blocks, and waits on.

**Cost.** One round trip to the client for its first write and per takeover: a write after a takeover took 1.1 ms instead
of 0.7 ms on loopback (median of 200, TLS against the Unix socket, on a busy host). Nothing in the steady state or on a
Unix socket. The reply after a probe is structured if the client negotiated that. TLS 1.2 has no padding, so its
connection closes after about 44 checks without a reply. A TCP client that closes after `NBD_CMD_DISC` without reading now
resets its connection also with a single write outstanding, which discards what it has not yet sent.

**Tests.** `ClosedConnectionTest.DelayedClose*`, `SilentClient.*`, `ProbeTest.*`, and
`test_*_writes_over_tls_during_takeovers` for the stock clients.
