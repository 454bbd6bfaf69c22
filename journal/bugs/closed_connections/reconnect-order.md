# Reconnections overtook each other

**Found by** an independent tester, in plain use. Connections 1 and 2 each sent a write and `NBD_CMD_DISC`, and closed.
The acknowledged write of connection 3 was then replaced by that of connection 2, in half of the rounds.

**Cause.** A connection became visible to later ones only after its own wait, so 2 and 3 both waited for 1 and started
in either order. A closed connection whose requests were still in the kernel's buffer was not waited for either.

**Fix.** Connections queue per export from the end of their handshake. Each waits until all earlier ones have started, and
those that are closed have finished. No cost.

**Test.** `ClosedConnectionTest.ConnectionWaitsForOneThatIsItselfWaiting`.
