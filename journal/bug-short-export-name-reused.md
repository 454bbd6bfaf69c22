# A client that reconnects with `POOL/VOLUME` overwrites a recreated volume

- **Found by:** an independent tester.
- **Outcome:** open: `tests/reproductions/short_export_name_reused.py`. `POOL/VOLUME/ID` is safe.

A client is attached to `db/disk` and loses its connection. The volume is deleted and created again.

1. The client reconnects, and writes what belongs to the former volume. The gateway must refuse.
2. The client has ended. A new one on that host, with the same key, attaches to the new volume. The gateway must accept.

NBD has no session identifier, so the gateway receives the same bytes in both, at any delay. The identifier in the name
is the missing information.

We first took this for a proof. An independent review showed that it fails at history 2: no promise requires the gateway to
accept, and the manual tells guests to use the identifier. Refusing writes under a short name that was used before would fix
it, at the cost of that convenience. It was not built.
