# A client that reconnects with `POOL/VOLUME` overwrites a recreated volume

- **Found by:** an independent tester.
- **Outcome:** impossible to fix for this form of the name, while a name may be used again. `POOL/VOLUME/ID` is safe.

A client is attached to `db/disk` and loses its connection. The volume is deleted and created again.

1. The client reconnects, and writes what belongs to the former volume. The gateway must refuse.
2. The client has ended. A new one on that host, with the same key, attaches to the new volume. The gateway must accept.

NBD has no session identifier, so the gateway receives the same bytes in both, at any delay. The identifier in the name
is the missing information.

Rejected: refusing the short form for a name that was ever deleted, or refusing to use the name again. Both fail the
second history, which is how hosts reinstall a guest.
