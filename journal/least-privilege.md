# Least privilege, and clients that survive a gateway restart

## Gateway credentials

| Option | Result |
|---|---|
| Certificates | Not built. They add an authority, expiry and signatures to each handshake, and still need a revocation list. |
| Random keys in the directory | Not built. Every server would need all keys, or the directory on the I/O path. |
| A MAC of the name and a generation under the cluster secret | Chosen. Servers store only the generations of names that were ever revoked. |

The name travels as the TLS identity, so the Hello message and the wire version are unchanged. The price is TLS on local
links too.

Gateways with the cluster secret declare their name and accept the same list of permitted methods. So `gateway revoke`
fences a hung host of either kind, and every test exercises the list.

I first meant to store revocations among the removed servers, but that set then evicted its oldest entries.

A gateway still relays shard configs, so that I/O continues without a manager. Signing them is not done.

## Rotation

Sending the new secret over links would give it to whoever stole the old one, so the operator distributes the file. Three
steps are the least in which neighbouring steps accept each other. The client marks its key in four bytes of the former
nonce, which 0.3.0 treats as random.

`LoadCredential` copies the file once, which would have meant three rolling restarts. The units copy it at each start and
reload, and processes poll their copy. They refuse a file that is not a neighbouring step.

Publishing the key fingerprint in every gossip record raised an idle manager's simulated traffic from 5,036 to 5,275 B/s.
It is now published only during a rotation.

## Clients on Debian 12

`nbd-client -persist` does not reconnect, and libvirt 9.0 has no `<reconnect>` for NBD. A relay process per volume would
serve both, but adds a hop to every guest request. A netlink client of our own would avoid the hop for the kernel, and
could resize the device online; it is not built. The manual uses QEMU's client in both cases: through libvirt's
`<commandline>`, and through `qemu-nbd --connect`. `tests/guest/test_gateway_restart.py` runs the manual's text: ext4 on
`/dev/nbd0` survives a gateway that is down for 35 s, and a libvirt guest survives two restarts and sees a grown volume.
