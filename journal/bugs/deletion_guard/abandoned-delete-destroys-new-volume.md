# An abandoned DELETE destroys a later volume

- **Found by:** an independent tester.
- **How it showed:** a DELETE timed out at a cut-off gateway. The client repeated it elsewhere, created the volume again
  and wrote to it. After the partition, the first gateway deleted the new volume. A resize did the same.
- **Cause:** the HTTP handler outlived its client, and the request named the volume only by name. The manager also
  remembers only 64 request identifiers.
- **Fix:** a change first resolves its name on a confirmed manager, and every attempt then names that volume identifier,
  or for a revocation that key. The gateway cancels a change when its client closes the connection, so the name is
  resolved only while the client waits. The deletion of a pool without voters names its identifier too.
- **Cost and limits:** one more round trip per change. A client that half-closes its connection after a change gets 503.
  Managers before 0.4.1 ignore the identifier. A late creation can still create an empty volume.
- **Tried and rejected:** the identifier alone is not enough, because a cut-off gateway resolves the name only after the
  partition. The first cancellation left the handler alive until the response was sent, which its unit test showed as a
  crash.
- **Tests:** `tests/simulation/tests/late_request_test.cc`, `HttpServer.CancelsAChangeWhoseClientHasDisconnected`,
  `tests/reproductions/abandoned_delete_destroys_new_volume.py`.
