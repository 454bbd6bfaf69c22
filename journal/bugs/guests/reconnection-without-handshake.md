# QEMU froze when a guest resumed after a gateway restart

**Found by** a model-run tester. Its main loop waited for a reply forever.

**Cause.** If its device is stopped, QEMU 7.2 reconnects without a handshake, and still asks for the acknowledgments of
the earlier one.

**Fix.** A connection without a handshake acknowledges every message that asks for it.

**Cost.** None.

**Test.** `test_guest_migration.py`: `test_connection_without_a_handshake_gets_its_replies`.
