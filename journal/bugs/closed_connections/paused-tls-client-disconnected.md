# A paused TLS client was disconnected

**Found by** an independent tester. A client that left its replies unread for 75 s was reset, although its host
answered.

**Cause.** `TCP_USER_TIMEOUT` also limits the duration of a zero window.

**Fix.** An attached connection clears that option. The gateway closes it if the host has answered no retransmission or
probe for a minute.

**Cost.** One more query of the socket every 2 s.

**Test.** `PausedClientTest.ZeroWindowOutlastsTheSendTimeout`.
