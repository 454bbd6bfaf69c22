# A late close prolonged the grace period

**Symptom.** In seed 4205 of `mistaken_removals`, a write took effect 15.6 s after its client had sent `NBD_CMD_DISC` and closed. It replaced a write that
another gateway had acknowledged. The documented limit is 10 s.

**Cause.** Two periods of 10 s added up. The close had to arrive within 10 s of the last proof that the socket was open, and the grace period then started at the
arrival. A partition delayed the close by about 8 s.

**Fix.** For a write that needs a proof and gets a reset, the grace period starts at the last proof. The separate limit on the arrival is deleted.

**Test.** `DelayedCloseAfterDisconnectRequestDoesNotProlongTheGracePeriod`.
