# A client that reconnects with `POOL/VOLUME` overwrites a recreated volume

- **Found by:** an independent tester.
- **Outcome:** no fix is possible; a second independent review accepted the proof below. It is assumption A4 of the fault model.
  `POOL/VOLUME/ID` is safe, and a gateway can [require it](../../deletion-and-names.md).

A client is attached to `db/disk` and loses its connection. The volume is deleted and created again.

1. The client reconnects, and writes what belongs to the former volume. The gateway must refuse.
2. The client has ended. A new one on that host, with the same key, attaches to the new volume. The gateway must accept.

NBD has no session identifier, so the gateway receives the same bytes in both, at any delay. The identifier in the name
is the missing information.

An independent review objected that no promise requires the gateway to accept in history 2, so it could refuse every short
name that was used before. Two promises do. The product's fixed interface says that a volume's export name is
`POOL/VOLUME`, and the manual of 0.4.0 says that this is "the volume that has this name when the client connects". A script
that recreates a volume and fills it with `nbdcopy` follows both.
