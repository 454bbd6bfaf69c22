# A guest that resumed or arrived while its gateway was down never got its disk back

**Found by** a model-run tester. QEMU ran, and no request completed again.

**Cause.** QEMU 7.2 removes its handler when the socket closes, and restores it only if the device was running. The
gateway cannot start the device itself.

**Fix.** A helper process has a copy of the socket of each stopped device. After the gateway's exit or crash, it passes
the socket to the next gateway. If the device starts first, the helper answers up to the memory table and then closes
the socket, which QEMU handles. systemd's descriptor store was rejected: nothing would answer, so QEMU's main loop would
block, and Debian 12 empties the store at a stop.

**Cost.** One idle process per gateway with guests, and `KillMode=process` in its unit, which was not tried with a
running systemd. The fault remains if the helper dies with the gateway, and for a gateway of 0.5.0.

**Remaining window.** The helper gets the socket just after the reply that ends the stop, and a kill in between closes it.
The other order could leave QEMU waiting for that reply forever. A test that killed the gateway at once hit this window.
The same order applies to an adoption: with the other one, a kill left the socket with two helpers.

**Test.** `test_stopped_guests.py`; `test_guest_migration.py`: `test_stopped_device_keeps_its_socket_through_restarts`,
`test_socket_closes_when_its_device_starts_without_a_gateway`.
